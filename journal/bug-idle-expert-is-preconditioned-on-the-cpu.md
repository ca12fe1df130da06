# An expert without a token in the first step crashed a later one

**Found by** an independent model that reviewed the code.

**How it showed.** With emulated CUDA tensors, its first gradient met a preconditioner on the CPU. No GPU was used.

**Cause.** The zeros for a missing gradient took the device of a map that had not moved yet.

**Fix.** They take the device of the adapter's tensor.

**Test.** `test_layer_without_a_gradient_in_the_first_step_is_preconditioned_on_its_device`.
