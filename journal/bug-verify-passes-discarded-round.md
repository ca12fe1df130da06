# `verify` passed a version that discarded its updates

**Found by** an independent model that tested the operator's commands.

**How it showed.** A signed manifest with `"scale": 0` and the previous weights passed.

**Cause.** The check admitted a scale of 0, and any step.

**Fix.** Both must be positive.

**Test.** `TestDishonestClusterIsDetected`.
