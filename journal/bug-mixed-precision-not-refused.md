# The API accepted mixed precision that it promises to refuse

**Found by** an independent model that tested learning, which also suspected the second bug.

**How it showed.** Under `accelerate launch --mixed_precision bf16` or `torch.autocast`, members trained 0.09 nats away from the export.
With `bf16_full_eval`, a Trainer's model ended in bfloat16.

**Cause.** Only the Trainer's arguments were read. An evaluation outside `Trainer.train` casts the whole model.

**Fix.** A hook records the autocast dtype of the training passes, and it is measured before the first submission. The two evaluation flags are turned off.

**Cost.** Such a member is refused after one round of training, and has by then reported the base model's loss.

**Open.** TF32 is not measured. The CPU here kept float32 accuracy with `set_float32_matmul_precision("medium")`, so it could not be shown.

**Tests.** `test_autocast_that_changes_the_predictions_is_refused` and `test_16_bit_evaluation_does_not_round_the_model`.
