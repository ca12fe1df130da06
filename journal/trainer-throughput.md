# The trainer's throughput and memory

**Problem.** `sparsemerge-train` ran at less than half of the simulator's speed. The goal was twice the stock Trainer's on a
CPU, and SmolLM2-360M with a 35M adapter on one core and 4 GiB. A plain PEFT step of 4 x 256 tokens needs about 5 GiB.

**Roofline.** A token costs 1.7 GFLOP. One core multiplied bfloat16 at 300 to 340 GFLOP/s with the weights in its cache, but at
215 to 240 when they came from memory, as they do in a step. So the reachable limit is about 135 tokens/s, and twice the stock
Trainer's 58 would be 86% of it. A profile of our step has 70% of the time in matrix products.

**Result** (docs/trainer-performance.md): 1.6 times the stock Trainer on SmolLM2-360M, 1.7 in float32, and 3.8 on distilgpt2, most
of which is its float32 default. Against `bf16=True` it is 1.3 and 1.7. **The goal is missed on SmolLM2-360M.** Every figure
here is from one thread of a machine with a load of 40 to 120 on 32 cores, so differences below about 20% are not established. A
measurement with 8 threads on an idle machine ran past its time limit without output, and no GPU could be had. One run each
with 8 threads on the loaded machine gave 204 tokens/s against the stock Trainer's 133.

Each change removed alone, on SmolLM2-360M, three runs:

| Variant | Tokens/s | Peak memory |
| --- | --- | --- |
| All changes | 78, 78, 79 | 3.1 GiB |
| PEFT's own layers, not one autograd node in the model's dtype (this also disables the next row's change) | 46, 51, 61 | 3.7 |
| The coordinate map applied in each of the four passes, not once per step | 63, 63, 67 | 3.3 |
| SDPA, not eager attention | 58, 65, 67 | 2.9 |
| The loss over all positions at once | 53, 70, 85 | 3.2 |
| No `mallopt` | 61, 77, 82 | 3.1 |

- `mallopt`, the first suspect, shows no gain on one thread once passes are small. It is kept because the simulator uses it too.
- In float32, `torch.mm` reached 56 to 69 GFLOP/s and oneDNN 144 to 147, so the fused layers call oneDNN. SDPA is as fast as eager
  attention there and smaller, so it stays.
- With the map applied tensor by tensor, a 32-layer model of width 16, whose time is all Python and dispatch as on a GPU, ran at 0.74
  of the stock Trainer's speed. Mapping tensors of equal shape in one batch made that 1.8 (one run each).

Tried and not kept:

| Attempt | Result |
| --- | --- |
| `torch.compile` on each block | 91 against 85 tokens/s and 0.3 GiB less (one run), for 16 s of compilation and a C++ compiler at every member. |
| Weights packed for oneDNN | 3 to 6% on the product alone, and a second copy for the backward pass. |
| int8 for the backward product with frozen weights | Twice as fast alone. In a step the speed ratio was 0.77 to 1.57, with a 5% gradient error and 0.3 GB more. It is the likeliest way to the goal. |
| Attention without repeated keys or a float32 softmax | 0.15 GiB less, no measurable speed, and it must track each model's attention variants. |
| Fused RMSNorm; fused GELU | Nothing; about 5%, within the noise. |

**Memory.** Freed but unusable heap was 400 to 550 MB, as much as the activations themselves. `M_MXFAST=0` changed little. Disabling glibc's tcache
saved 230 MB but needs an environment variable before the process starts. The estimate therefore counts activations twice, and the trainer returns freed
pages before each hand-over, when the agent needs them. With a simulated limit of 3.6 GiB, six rounds peaked at 3.14 GiB in bfloat16 (13 of 32
layers recomputed) and at 3.66 GiB in float32 (21 layers), including 0.3 GiB of mapped libraries.

**Evaluation** of 4,096 tokens would take about 15 s of one core per round. Its size now follows the parameter and thread counts, not a timing, so it is the
same after a restart.
