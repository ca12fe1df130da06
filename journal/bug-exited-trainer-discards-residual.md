# The last request of a stopped trainer discarded the residual

**Found by** an independent model that checked the [hold for unmonitored contracts](bug-separate-agent-sends-withdrawn-training.md). No release has this bug.

**How it showed.** A separately run agent was suspended for a second, as by a slow disk, while its trainer was stopped with SIGTERM or SIGKILL. It then logged
"a contract was withdrawn" and discarded the residual, although no contract had changed.

**Cause.** The agent took any delta or request for a task without the trainer's locks for that of another trainer. A request can outlast its sender's locks.

**Fix.** `sparsemerge-train` marks its requests for a task with `scanning`, and those never end a hold. Nor does a delta, whose update is held until the next scan or another trainer's request for a task.

**Failed attempt.** Changing only the delta's path left the same window for the long poll of a task.

**Cost.** One more flag in the local protocol. If `trained-contracts.v1.npy` is replaced under a running trainer, nothing is sent until its next scan.

**Tests.** `test_task_request_that_outlasts_the_locks_of_its_trainer_discards_nothing` and `TestDeltaOfAnExitedTrainerIsHeldAndDiscardsNothing`.
