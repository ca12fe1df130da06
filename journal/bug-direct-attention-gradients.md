# Models that call fused attention directly had wrong gradients in the API

**Found by** a review of the [journal](attention-gradients.md), which explains the cause.

**How it showed.** A small Falcon whose keys share a large component had gradients that were 50 times too large. The built-in trainer's check would have noticed; the API has none.

**Fix.** During a run, PyTorch's own function subtracts the mean key as well. The error is then 0.0003.

**Cost.** One more pass over the keys in each layer; not timed.

**Open.** The API still compares no gradients, so other kernels, such as FlashAttention, are unchecked. The built-in check admits 25% in bfloat16:
rounding alone gives 5.5% on small models, and without figures from a GPU a lower limit could force large models onto kernels that exceed their memory.

**Tests.** `test_model_that_calls_pytorch_attention_directly_has_correct_gradients`; `test_bfloat16_kernel_with_a_gradient_that_is_15_percent_wrong_is_replaced` is expected to fail.
