# A corrupt residual with an update in flight was declared lost twice

**Found by** an independent model that tested the member agent, by reading.

**How it showed.** The second declaration would discard a new, intact delta.

**Cause.** The first dropped the outbox. When the cluster saved it, the directory looked like an old copy.

**Fix.** The agent answers 503 until the outbox is resolved, which needs no residual, and only then declares the loss.

**Test.** `TestCorruptResidualWithAnUpdateInFlightIsOneLoss`.
