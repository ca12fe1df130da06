# The test of a lost acknowledgement failed after an election

**Found by** a run of the test suite at a load average of 127.

**How it showed.** `TestAcknowledgementLostOnSlowLink` timed out while it waited for the agent's update of round 2. The cluster had lost its leader for a second before that.

**Cause.** The test's. It dropped every reply to the agent and then let the trainer submit. An agent uploads only to a replica that has answered with a view since the
last failure, so that a revoked one gets no update. After any earlier failure, or a delay of one stall timeout, it correctly sent nothing. A delay of 6 s reproduces that.

**Fix.** Until the update is saved, only connections that have carried an upload lose their replies. Then all do, as before. The assertions and limits are unchanged,
and the test passes with the delay.

**Second reading.** An independent model confirmed that the old test was wrong and that the new one is as strict: only the old one fails after a delay of 7 s, and both fail if the agent returns an unacknowledged update to its residual.
