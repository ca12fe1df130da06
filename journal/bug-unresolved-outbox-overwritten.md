# The agent replaced an unresolved outbox

**Found by** two independent models, which tested the agent and a member's lifecycle.

**How it showed.** After six seconds of a full disk, the agent declared its intact residual lost.

**Cause.** `fillOutbox` took the next round's update while the last one was unresolved. The cluster's last saved round then matched no outbox, which
looks like an old copy.

**Fix.** `changeResidual` refuses to take an update while an outbox exists, and the timer does not ask for one.

**Test.** `TestUnresolvedOutboxIsNotReplacedInALaterRound`. Its first version passed without the fix, because the upload that was still being retried
resolved the outbox first.
