# Wrong gradients of fused attention

**Problem.** On pythia-14m in float32, `sparsemerge-train` had gradients that differed by 55 to 66% from those of
float64. The loss was right, so the precision check, which compares predictions, passed. The simulator was not affected,
because it uses eager attention on a CPU.

**Cause.** The keys of Pythia's last layers share a large component. The largest attention logits of the six layers are
239, 66, 73, 3,063, 12,113 and 76,945, but relative to the first key's they are at most 73. Fused attention stores only each
row's log-sum-exp, whose float32 spacing is 0.008 at 77,000, and recomputes the probabilities from it. A row's logit
gradients then do not sum to 0, and the query's gradient multiplies that remainder by the large shared component. This
explanation is inferred from the table; the kernel was not instrumented.

| Attention, float32 on a CPU, 4 x 64 tokens | Relative error of the layers' gradients |
| --- | --- |
| Fused SDPA | 0.47 |
| Eager | 0.00056 |
| SDPA's math backend | 0.00027 |
| Fused SDPA after subtracting the mean key | 0.000028 |

**Decision.** Subtract the mean key. The softmax is invariant to that, and unlike the two unfused forms it does not store a
square matrix per head. It replaces the `sdpa` function of transformers, so it also corrects models of the Python API,
except those that call PyTorch's function directly.

**The check.** `LanguageModelTrainer.check_gradients` takes one sequence of public text through the fast kernels and through
the reference ones: PEFT's layers, `torch.nn.functional.linear`, the math backend and no factor cache. It runs after
loading, and again in the first round, when the coordinate map is attached. Above the tolerance the trainer warns and
keeps the reference kernels. Refusing would leave the member without a remedy.

| Relative difference, 128 tokens | float32 (tolerance 0.01) | bfloat16, eager and SDPA (tolerance 0.25) |
| --- | --- | --- |
| distilgpt2 | 0.0006 | 0.045, 0.055 |
| SmolLM2-135M-Instruct | 0.0002 | 0.003, 0.046 |
| pythia-14m | 0.0002 | 1.03, 0.46; `--precision auto` avoids bfloat16 here |

A check took 0.2 to 2.5 s on two threads of a busy machine. Both sides have the same dtype, so the check does not judge
bfloat16 itself. No GPU was measured. The tolerance [was later lowered](bugs-training.md#the-gradient-check-admitted-25-in-bfloat16-and-the-python-api-had-none).

## A test that depended on the processor

The test of the fallback used uncentered keys as its fault. On one processor their error stayed below the tolerance of 1%, so the
fast kernels were rightly kept and the test failed. It now doubles the fused kernel's gradient of the keys, with the same assertions.
