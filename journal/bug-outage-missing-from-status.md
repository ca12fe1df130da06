# A trainer's requests cleared `last_error`

**Found by** an independent model that tested the member agent through its socket.

**How it showed.** It was empty in about 45% of the samples of an outage.

**Cause.** Each request woke the agent's loops, which succeeded with the old view.

**Fix.** Only success with a view that is newer than the error clears it.

**Test.** `TestTrainerRequestsDoNotClearTheErrorOfAnOutage`.
