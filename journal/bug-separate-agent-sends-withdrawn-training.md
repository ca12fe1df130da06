# A separately run agent sent withdrawn training after the trainer had stopped

**Found by** an independent model that tested the member's programs.

**How it showed.** A firm ran `sparsemerge member agent`, stopped its trainer and removed contracts. At the round's target time, the agent took a new update
from the residual, and the round saved it. An outbox that had waited through an outage was sent too, also by `member rotate-key` without a separately run agent.

**Cause.** Only the trainer monitors the contracts, and its exit started no hold.

**Fix.** Sending needs a running monitor. The trainer has a shared `flock` on `trained-contracts.v1.npy` after each scan, and the agent treats that file
without a lock as a pending scan. The kernel releases the lock, so this covers SIGKILL, an agent that starts first after a power cut or an upgrade from 0.4.0, and `member rotate-key`.
A trainer whose monitor ends, as between two runs, starts a hold. A marker that the trainer writes at its exit would have missed the crashes.

**Costs.** A stopped trainer's last update waits for the restart, as with the trainer's own agent, and rounds do not wait for it. Another trainer that takes over the
directory loses the residual once. A directory that only other trainers have used has no such file. A suspended process (SIGSTOP) keeps its lock.

**Tests.** `test_separate_agent_sends_nothing_between_a_killed_trainer_and_its_restart`, `test_hold_begins_when_the_monitor_ends` and
`TestUnmonitoredContractsHoldTransfersUntilAnotherTrainerContinues`.

**Second reading.** An independent model found `TestHoldLockPermitsAWriteLock` as strict as before, because only the name of the called function changed.
It also found two regressions: a [discard after a stop](bug-exited-trainer-discards-residual.md) and a [stall after a key rotation](bug-key-rotation-stalls-held-outbox.md).
