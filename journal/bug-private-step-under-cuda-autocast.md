# A private step raised under CUDA's autocast

**Found by** an independent model that reviewed the code.

**How it showed.** With emulated CUDA tensors, the sum of the clipped gradients was bfloat16. No GPU was used.

**Cause.** CUDA's autocast lowers the `einsum` of Opacus.

**Fix.** Autocast is disabled around it.

**Test.** `test_private_gradients_are_summed_without_autocast`.
