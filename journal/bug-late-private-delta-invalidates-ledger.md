# One outage in a private run ended a member's training

**Found by** an independent model that tested the member's programs, before the release.

**How it showed.** After an outage of two rounds, the trainer reported that its intact privacy ledger was rolled back, and refused every later start.

**Cause.** The agent had sent a late delta in a round without a task. The trainer takes a saved round without a ledger entry for a rollback.

**Fix.** The agent again takes no update from the residual alone in a blocking round. That reopens [a lesser bug](bug-long-step-in-blocking-rounds.md).

**Test.** `TestPrivateRoundGetsNoUpdateWithoutADelta`.
