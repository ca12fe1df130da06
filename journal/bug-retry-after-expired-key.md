# A retry applied an operator's command again after 256 later commands

**Found by** an independent model, as a lead. A developer reproduced it.

**How it showed.** `member suspend` took effect and lost its response. During its outage, `member reinstate` and 260 other commands succeeded.
Its retry then suspended the member again and exited with 0. With 5 other commands, the member stayed active.

**Cause.** The state retains 256 idempotency keys. The client took `outdated_count` as proof that no attempt had taken effect, which holds only while its key would be retained.

**Fix.** The client adopts no count that is more than 256 above [its previous one](bug-concurrent-commands-end-retries.md). It exits with 3 and says that the outcome is unknown.
The counts now belong to the command, so this also holds if `run create` or `cluster restore` changes its replica.

**Cost.** A command that never took effect also ends that way. Commands are not counted until every coordinator has 0.5.0, so an attempt before that has no such protection.

**Test.** `TestARetriedCommandDoesNotUndoLaterOnes`, with 255 and 256 later commands.

The test of concurrent commands first failed under the race detector, because they outlasted the stall timeout of the attempt that they delay.
Its client now has a longer one. An independent model confirmed that the test was wrong, and that it still fails without the fix.
