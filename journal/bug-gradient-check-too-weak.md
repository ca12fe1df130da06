# The gradient check admitted 25% in bfloat16, and the Python API had none

**Found by** a review of [the check's](attention-gradients.md) stated limits.

**How it showed.** A bfloat16 kernel whose gradient was 15% too large was kept. A model of the API that bypassed the correction of fused attention trained on wrong gradients.

**Cause.** The tolerance was over four times the measured rounding, and the check was part of the built-in trainer.

**Fix.** The tolerance is 0.12. The API compares fused attention with the unfused form on 64 public tokens, and disables it if they differ.

| Relative difference from rounding alone, in bfloat16 on a CPU | Built-in trainer | API |
| --- | --- | --- |
| distilgpt2 | 0.036 | 0.027 |
| gpt2 | 0.072 | 0.074 |
| SmolLM2-135M-Instruct | 0.061 | 0.066 |

**Failed attempt.** A random projection of the logits in place of the loss differed by 0.25 for gpt2.

**Cost.** Two passes at the start. A model whose rounding exceeds 0.12 gets the slower kernels; no large model and no GPU was measured.

**Limits.** A smaller error cannot be told from rounding. The API checks the model's own dtype, so not the kernels that autocast selects, nor the `flash-attn` package.

**Tests.** `test_bfloat16_kernel_with_a_gradient_that_is_15_percent_wrong_is_replaced` and `test_model_that_calls_pytorch_attention_directly_has_correct_gradients`.
