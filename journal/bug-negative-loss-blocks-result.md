# A negative loss prevented the result

**Found by** an independent model that tested a member's restrictions and restarts.

**How it showed.** `iterate_rounds` raised at the last version, at every start.

**Cause.** The protocol admits no negative loss, and only the last report's refusal was raised.

**Fix.** Such a loss is not reported, with a warning.

**Test.** `test_negative_loss_does_not_prevent_the_result`.
