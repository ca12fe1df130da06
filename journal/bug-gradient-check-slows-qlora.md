# The API's gradient check disabled fused attention for QLoRA

**Found by** an independent model that checked [that check](bug-gradient-check-too-weak.md) before its release.

**How it showed.** With 4-bit weights, bfloat16 products and `prepare_model_for_kbit_training`, the correct gradients differed by 2.0% for SmolLM2-135M and by 1.02%
for distilgpt2. Training then used the unfused attention, whose memory grows with the square of the sequence length.

**Cause.** The tolerance was that of the embedding's dtype, float32, but each quantized layer rounds its input to bfloat16.

**Fix.** The tolerance is that of the coarsest parameter, and a quantized layer counts as bfloat16. The passes also disable TF32, which would round likewise; that was not run on a GPU.

**Test.** `test_gradient_check_allows_for_the_rounding_of_quantized_layers`.
