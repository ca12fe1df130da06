# TF32 was not measured, and a full GPU meant training on the CPU

**Found by** an independent model that tested learning, from the code.

**How it showed.** Only with simulated faults, because no GPU was available: a layer that rounds unless the matmul precision is "highest", and an allocation that fails.

**Cause.** The precision check skipped float32 models, and its reference pass used the caller's matmul precision. `--device auto` treated a lack of memory like a missing GPU.

**Fix.** The reference pass uses exact products, and a reduced precision is measured like a 16-bit dtype. A full GPU is an error that names `--device cpu`.

**Not done.** A Trainer's `DataParallel` needs two GPUs. Reading the code showed no fault: each replica copies the coordinate map to its device.

**Tests.** `test_rounded_float32_products_that_change_the_predictions_are_refused` and `test_full_gpu_is_not_replaced_by_the_cpu`.
