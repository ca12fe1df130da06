# Repair or refuse

**Problem.** Several ordinary configurations finished a run without an error, while the member sent zeros or trained a model
that differed from the export. A case is repaired if it has one right meaning, and refused otherwise.

| Case | Choice | Why not the alternative |
| --- | --- | --- |
| Frozen adapter | Refused | Unfreezing would override a deliberate partial freeze. |
| Any other cause of zeros, such as an optimizer on another model | Error at the second unchanged round | A float16 loss scaler can skip every step of one short round. |
| `model_init` | The constructor's model is trained | |
| PiSSA, OLoRA, LoftQ and similar | Refused | Conversion to plain LoRA doubles the rank. Even the deterministic variants make the base loss wrong, and the export wrong for servers that ignore the setting. |
| Restarted Trainer | The epoch and batch index are saved after each round | A new seed does nothing for a stream or a sequential sampler. |
| Finite stream | The loader repeats it | The Trainer's epoch is `max_steps` long and spins through the empty remainder. |
| Different objectives | A declared name, and a look at the first batch's labels | With the name alone, two members that both keep the default still differ. |
| Which layers get LoRA | Those that a text input calls, less a state-space mixer's fused projections | A list of vision module names misses the next architecture. |
| Base commit | Read from the cache; with several snapshots, the one whose weights match | transformers 5.27 no longer records it, and `main` may not be what was loaded. |
| 16-bit base | Samples agree within 2^-7 | Equality after rounding fails when one side loaded float16 and the other bfloat16. |
| Random or edited base tensor | Refused at creation, by loading the checkpoint again | The members found it only after the run had started. |
| A program's own quantized model | Compared with the unquantized checkpoint on the probe tokens. NF4 gives 0.08 nats for GPT-2, 0.14 for DistilBERT, 0.18 for SmolLM2-360M and 0.47 for Pythia-14M. | Reference predictions in `sparsemerge.json` need a new format, and are wrong if the operator quantizes too. |
| Declared contracts | At most 50 times the readable ones | The capped weight is known only once the member has reported ready, and the count is what the operator can correct. |

**Found on the way.**

- bitsandbytes 0.51 repacks a 4-bit layer for an inference kernel at its first call in evaluation mode on a CPU with
  bfloat16. Training afterwards crashed in GPT-2's bias addition. The trainer turns that path off.
- Importing bitsandbytes, which PEFT does whenever it is installed, asks the hub for a native kernel. The commands import it offline.
- transformers 4.56 ignores `DISABLE_SAFETENSORS_CONVERSION`.
- tqdm 4.60 redirects logging to stdout, which corrupted JSON output; SciPy 1.11.0 mislabels components with 64-bit indices;
  transformers 4.56's Trainer fails with Accelerate 1.0 and 1.3. These set the lower bounds, with Opacus's torch 2.6.
- The installation test linked the developer's packages into a new environment, and pip then upgraded them through the links.

**Check.** Tiny random models of 30 architectures (dense, mixture-of-experts, state-space, hybrid, RWKV, Gemma 3 and Qwen 3.5 with vision towers) were
calibrated and trained for three steps. Every adapter tensor changed, and the logits equalled those of the saved adapter in stock PEFT within 1e-5
(Qwen 3.5: 5e-4). LLaVA, Mistral 3 and Qwen2.5-VL load through
`AutoModelForImageTextToText`; after two rounds on a cluster, the member's adapter and the export agreed within 1e-5.
