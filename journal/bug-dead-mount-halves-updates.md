# A mount whose every request timed out halved the updates

**Found by** an independent model that checked the [fix for hung mounts](bug-hung-mount-blocks-checks.md).

**How it showed.** Each request to a FUSE mount in an excluded directory failed after 10 s. A trainer saved 5 updates in 210 s, and 10 with `86a0f95` (two runs each).

**Cause.** Every check blocked, so every check ran twice. The blocked access also let the [heartbeat](bug-paused-trainer-holds-nothing.md) expire, which held the updates for two more checks.

**Fix.** A check is not repeated if the previous one blocked too. The thread that waits for the check renews the heartbeat, because it has its own hold for a blocked access. The same trainer saved 9 updates.

**Limit.** Beside such a mount, a change during the blocked access can wait for the next check, as it could during the repeated one.

**Tests.** `test_check_is_not_repeated_if_the_previous_one_blocked_too` and `test_heartbeat_continues_during_the_hold_of_a_blocked_check`.
