# `status` reported no quorum while the only coordinator was being replaced

**Found by** an independent model that tested the operator's commands.

**How it showed.** Rounds continued, but `status` exited with 3.

**Cause.** It ignored `previous_address`.

**Fix.** It asks that address too, as the other commands do.

**Test.** `TestIdleMemberLearnsTheReplacementOfTheOnlyCoordinator`.
