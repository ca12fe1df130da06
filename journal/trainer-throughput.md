# The trainer's throughput and memory

**Problem.** `sparsemerge-train` ran at less than half of the simulator's speed. The goal was twice the stock Trainer's on a
CPU, and SmolLM2-360M with a 35M adapter on one core and 4 GiB. A plain PEFT step of 4 x 256 tokens needs about 5 GiB.

**Roofline.** A token costs 1.7 GFLOP. One core multiplied bfloat16 at 300 to 340 GFLOP/s with the weights in its cache, but at
215 to 240 when they came from memory, as they do in a step. So the reachable limit is about 135 tokens/s, and twice the stock
Trainer's 58 would be 86% of it. A profile of our step has 70% of the time in matrix products.

**Result with AVX-512 BF16:** 1.6 times the stock Trainer on SmolLM2-360M, 1.7 in float32, and 3.8 on distilgpt2, most
of which is its float32 default. Against `bf16=True` it is 1.3 and 1.7. **The goal is missed on SmolLM2-360M.** Every figure
here is from one thread of a machine with a load of 40 to 120 on 32 cores, so differences below about 20% are not established.
A later series at a load of 33 gave 78 (71 to 83) against 54 (54 to 55), or 1.4 times. No GPU could be had. One run each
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

Tried and not kept at the time ([closer measurements](step-cost.md) later brought back packing, the attention and GELU):

| Attempt | Result |
| --- | --- |
| `torch.compile` on each block | 91 against 85 tokens/s and 0.3 GiB less (one run), for 16 s of compilation and a C++ compiler at every member. |
| bfloat16 weights packed for oneDNN | 1 to 21% on the product alone, and nothing in a step of one thread: 77 (76 to 77) against 78 (71 to 83), for 1.4 GiB more. distilgpt2: 407 (404 to 414) against 443 (402 to 452). |
| int8 for the backward product with frozen weights | Twice as fast alone. In a step the speed ratio was 0.77 to 1.57, with a 5% gradient error and 0.3 GB more. It is the likeliest way to the goal. |
| Attention without repeated keys or a float32 softmax | 0.15 GiB less, no measurable speed, and it must track each model's attention variants. |
| Fused RMSNorm; fused GELU | Nothing; about 5%, within the noise. |

**Result with AVX2 only.** On an otherwise idle AMD EPYC (Zen 3) virtual machine, both trainers in float32, **the goal is missed on
both models**. The stock Trainer already runs at 62 to 91% of the roofline in three of the four columns, so twice its speed is out of reach
in float32. Tokens/s, median and range of three alternating runs; the columns ran side by side on separate cores:

| | SmolLM2-360M, 1 thread | 8 threads | distilgpt2, 1 thread | 8 threads |
| --- | --- | --- | --- | --- |
| With packed weights | 38 (38 to 39) | 173 (161 to 211) | 172 (146 to 185) | 800 (740 to 812) |
| Without | 35 (34 to 36) | 212 (194 to 218) | 135 (129 to 138) | 512 (493 to 551) |
| Stock Trainer | 43 (42 to 44) | 165 (148 to 219) | 138 (132 to 162) | 534 (529 to 556) |
| Roofline | 47 (47 to 48) | 311 (244 to 331) | 207 (198 to 219) | 859 (773 to 1,156) |

- Packing is kept for float32, when the two copies fit in a quarter of the memory that a full batch leaves (2.6 to 2.8 GiB for
  SmolLM2-360M). Its effect in the second column is not established: another series, of six steps instead of four, gave 227 and 238 with it
  (a third run was cut off), against 127, 177 and 180 without.
- On one thread, SmolLM2-360M is slower than with the stock Trainer. The cause is not isolated. Only our step applies a coordinate map, and
  its passes have 256 tokens instead of 1,024.
- Wrong guess: that this machine had bfloat16 too. The stock Trainer keeps SmolLM2's bfloat16 checkpoint and emulates it, and did not finish six
  steps on 8 threads in 95 s, where ours took 39 to 61 s with loading. That series timed out in most cells. `--precision float32` avoids it.
- `torch.compile` on each block exited without a result on this machine in all nine runs; its error was not captured.

**Memory.** Freed but unusable heap was 400 to 550 MB, as much as the activations themselves. `M_MXFAST=0` changed little. Disabling glibc's tcache
saved 230 MB but needs an environment variable before the process starts. The estimate therefore counts activations twice, and the trainer returns freed
pages before each hand-over, when the agent needs them. With a simulated limit of 3.6 GiB, six rounds peaked at 3.14 GiB in bfloat16 (13 of 32
layers recomputed) and at 3.66 GiB in float32 (21 layers), including 0.3 GiB of mapped libraries.

**Evaluation** of 4,096 tokens would take about 15 s of one core per round. Its size now follows the parameter and thread counts, not a timing, so it is the
same after a restart.
