# TF32 could not be disabled after the precision check

**Found by** an independent model that checked the [measurement of TF32](bug-tf32-and-full-gpu.md) before its release.

**How it showed.** After the check, `torch.backends.fp32_precision = "ieee"` left TF32 on, so a caller who followed the refusal's advice in the same process was refused again.
After `allow_tf32 = False`, `torch.get_float32_matmul_precision()` raised an error.

**Cause.** The check restored an inherited precision as each backend's own, and a setting for CUDA also for the CPU.

**Fix.** Each backend gets its earlier precision back, and inherits it if it can.

**Test.** `test_caller_can_disable_tf32_after_the_precision_check`.
