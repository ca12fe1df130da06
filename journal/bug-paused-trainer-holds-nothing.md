# A trainer that was paused alone let its agent send training on removed contracts

**Found by** an independent model that checked the [fix for Ctrl-Z](bug-agent-outlasts-paused-trainer.md), by reading the code.

**How it showed.** A paused trainer keeps its locks, so an agent that still ran uploaded a waiting update, however long nobody had checked the contracts.

**Cause.** A lock shows that a process exists, not that it makes progress.

**Fix.** The monitor sets the modification time of the locked file every second or two, and the agent holds while it is over 10 s old. After a lapse, only a complete check that began
afterwards ends the hold. That also ends the pause between two checks, which was three times as long as a check that Ctrl-Z had interrupted.

**Rejected.** A new scan after each lapse is simpler, but would repeat for ever on a share where one listing takes over 10 s.

**Cost.** A clock step of over 10 s, or a monitor that is starved for that long, cancels a running upload, which is repeated after the next check.

**Limit.** An upload that ends in the first 10 s of the pause is not stopped.

**Tests.** `TestMonitorWithoutHeartbeatHoldsTransfersAndCausesNoDiscard` and `python/tests/test_monitor_heartbeat.py`.
