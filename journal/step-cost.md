# Paying for the larger map elsewhere in the step

**Problem.** With the [larger map](map-throughput.md) a step was 8 to 16% slower than at 4deb158. The mathematics of a step had to stay the same.

**Roofline.** A step of 1,024 tokens of SmolLM2-360M at rank 64 has 1,750 GFLOP in the model and at most 71 in the map. A calibrated map
has 37, because most tensors keep 112 to 176 factors; the benchmark uses 256. One core of a loaded Zen 5 machine multiplies at about 300 GFLOP/s in
bfloat16 and 130 in float32, so the limit is 6.4 s in bfloat16 and 14 s in float32. In a bfloat16 profile of 15.5 s the map's products took 1.0 s, the other linear
products 9.1 s and attention about 2 s. The map therefore had 0.5 s to give, and the rest of the step much more.

## Each change by itself

CPU time on one thread, medians of alternating calls, forward and backward for 256 tokens:

| Change | Before | After |
| --- | --- | --- |
| bfloat16 attention without repeated keys or float32 probabilities: 15 heads with 5 keys; 12 heads | 12.5; 10.3 ms | 7.5; 7.9 ms |
| The loss and its gradient in one pass over 50,257 classes: bfloat16; float32 | 63; 46 ms | 32; 30 ms |
| GPT-2's GELU in one kernel: bfloat16; float32 | 9.4; 14.4 ms | 3.9; 3.2 ms |
| The gradient of B through oneDNN in float32, widths 960; 2,560 | 68; 55 GFLOP/s | 98; 107 GFLOP/s |
| Adding the LoRA term with `add_`, not oneDNN's fused addition: forward pass of a float32 layer of 960 x 2,560 | 13.3 ms | 12.7 ms |
| Packed bfloat16 weights, whole steps: distilgpt2; 8 layers of SmolLM2-360M | speed 1 | 1.06 (quartiles 1.01 and 1.13); 1.14 (1.06 and 1.17) |

Removing any one of the first five from a whole step did not show above the noise. Together they reached about the speed of 4deb158 in bfloat16:
0.96, 1.00 and 1.03 of it on distilgpt2, and 1.13 and 0.95 on SmolLM2-360M. Packing costs two more copies of the frozen weights, so it needs spare memory.

Attention, GELU and packing had been [rejected before](trainer-throughput.md) on runs that followed each other. A loaded machine's speed drifts by 20% within a minute, even
in CPU time, so such runs cannot show 5%. Here both versions stay loaded and take single steps in turn.

## Not kept

| Attempt | Result |
| --- | --- |
| The dense form of a narrow tensor's map, last at 94d8fc0 | On pythia-14m 0.459 GFLOP a step against 0.481, but 29.5 ms against 27.4. On SmolLM2-360M 37.38 GFLOP against 37.39. Deleted. |
| Packed vectors of the map | 85 to 98 GFLOP/s against 60 to 84, about 2% of a step, for two more copies of the map. |
| Skipping the masked part of attention, in blocks of 128 or 64 queries | 12.7 and 12.3 ms against 12.5 in bfloat16. In float32, 20 to 25 ms against SDPA's 18. |
| The LoRA term as the addend of the frozen product | No gain; the guess was that the large product would hide the addition. |
| `torch.nn.RMSNorm` | 2.45 ms against 2.51. |
| Passes of 512 tokens | 1.03, within the noise, for twice the activations. |
| Splitting the inner dimension into parts of 1,024 | For unpacked float32 weights up to 1.9 times as fast on two shapes, and up to a fifth slower on the others. |

## Whole steps

Tokens/s with the model, map and batches of `benchmarks/throughput.py`, on the loaded Zen 5 machine. Each figure is 2 to 10 steps, which the two versions took
in turn on the same cores. One thread is timed in CPU time, and eight in wall time.

| | 4deb158, 32 vectors | All changes, 256 factors | Ratio | Peak GiB |
| --- | --- | --- | --- | --- |
| SmolLM2-360M, bfloat16 | 86, 69, 74 | 90, 76, 82 | 1.04, 1.10, 1.11 | 3.1 to 4.6 |
| SmolLM2-360M, float32 | 53, 53, 46 | 54, 55, 51 | 1.01, 1.04, 1.10 | 6.5 to 6.7 |
| distilgpt2, bfloat16 | 457, 458, 534 | 490, 478, 591 | 1.07, 1.04, 1.11 | 1.4 to 1.7 |
| distilgpt2, float32 | 225, 238, 269 | 237, 255, 272 | 1.05, 1.07, 1.01 | 2.3 to 2.3 |
| distilgpt2, bfloat16, 8 threads | 751, 1,484, 1,275 | 707, 1,467, 1,585 | 0.94, 0.99, 1.24 | 2.2 to 2.1 |

The goal is met on one thread. The last row is too noisy to decide, because other programs shared its cores.

On an idle machine with only AVX2, in float32, three alternating runs gave 35.0, 37.4 and 36.3 tokens/s on SmolLM2-360M against 38.8, 39.4 and 37.9
at 4deb158, and 181, 185 and 171 on distilgpt2 against 177, 184 and 186. **There the goal is still missed, by 6% and 2%**, because MKL is as fast as
oneDNN and products take nearly all the time. The bfloat16 runs timed out: for the third time, the guess that a fresh machine had bfloat16 was wrong.

## CUDA, checked with mocks only

- A private example waited for the GPU at its loss's `item()`, at the blocking copy of its tokens, and in transformers' search for packed
  sequences. Removing only the first would have gained nothing.
- The simulator's parent process imported bitsandbytes before it forked. With a GPU, that import calls `get_device_capability`, which initializes CUDA, so
  every worker would have failed. `PYTORCH_NVML_BASED_CUDA_CHECK` alone does not prevent it.
