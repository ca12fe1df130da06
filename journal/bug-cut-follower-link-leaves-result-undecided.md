# A loss of contact ended the vote after 15 s

**Found by** an independent model that tested the cluster.

**How it showed.** With the link between two followers cut, the result was undecided after 17 s, although every voter was evaluating. A partition of the voters had the same effect.

**Cause.** A voter that a replica could not see counted as having no trainer.

**Fix.** Replicas also list their idle contacts, and an agent that stops before the result announces that. A voter that was present at the end, and is seen neither way, is awaited.

**Test.** `TestEvaluationWaitEnds`, `TestVoterThatLosesContactAtTheEndIsAwaited`.
