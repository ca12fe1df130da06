# An adapter with batch normalization was refused

**Found by** an independent model that tested the documented models.

**How it showed.** `run create` refused the I64 tensor `num_batches_tracked`, although the API advised putting such modules in `modules_to_save`.

**Cause.** Only floating-point tensors were read. Behind that, the trainer could neither view a scalar tensor nor scale an integer one.

**Fix.** The counter is a value of the run's vector, and is exported as float32, which PEFT loads. The module must be in evaluation mode, inside the adapter too:
a change of its statistics would be multiplied by the gain, which can make a variance negative. That follows from the recipe, and was not run.

**Test.** `test_adapter_with_batch_normalization_trains_and_equals_the_export`.
