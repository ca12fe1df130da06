# Batch normalization in training mode was missed after a validation

**Found by** an independent model that tested the member's programs.

**How it showed.** A loop body that ended with `model.eval()` was not refused. The member's model had the loss 0.000, and the export of the same version 47.1.

**Cause.** The mode was read only after the loop body.

**Fix.** During the rounds, a hook on each such module refuses a forward pass in training mode.

**Test.** `test_training_mode_is_refused_although_the_loop_body_ends_in_evaluation_mode`.
