# Deltas during uploads halved the residual's decay

- **Found by** an independent model that read the agent's [upload-first rounds](slowest-link.md#the-decay).
- **Shown:** a member whose deltas arrived during its uploads decayed after every second saved update at best. A slow member decayed once per delta, where the simulator's decays once per saved update.
- **Cause:** only a delta with an empty outbox could decay. So that it would happen at all, a delta waited up to a lead time for the receipt, which also delayed the trainer's next task.
- **Fix:** each update's remainder decays once, with whichever comes first: the next delta, or the next selection. The wait is deleted.
- **Tests:** `TestAgentKilledWithAnUpdateInFlightAndANewDeltaConservesMass` counts the decays, and `TestEachSavedUpdateDecaysItsRemainderOnceWheneverTheDeltasArrive` compares any order with a member in lockstep.

| How a decay passes an unresolved update | Result |
| --- | --- |
| Only in the next selection | Not built. A delta that arrived during the upload would decay before any update had seen it, and vanish with `decay = 0` |
| Decay all but the outbox | Not built. No checker can follow it, because the cluster has no unsaved update |
| **Decay the whole stored vector, and subtract a saved update times that decay** | Chosen. It equals a delta after the receipt. An update that is not saved gets one decay too many |

**Effect on learning.** The simulator's members decayed in this way before, so it cannot show one. With 40 real trainers, this fix and [two others](late-uploads.md) together lowered the test loss by 0.004 in one pair of runs, which is at the limit of the noise.

The member's state has the new field `decayed_share`. The log's format is unchanged, because earlier changes without a delta have a decay of 0, which means none.
