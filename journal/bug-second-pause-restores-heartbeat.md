# A check that a second pause had interrupted restored the heartbeat

**Found by** an independent model that checked the [heartbeat](bug-paused-trainer-holds-nothing.md).

**How it showed.** A trainer was paused, continued, and paused again during its next check. A new link then excluded its contracts. After it continued, the waiting update was saved.

**Cause.** The monitor asked only whether the check had begun after a lapse. It then waited three times the duration of that check, including the pause.

**Fix.** `UpdateHold` counts the lapses, and only a check without one restores the heartbeat.

**Cost.** Nothing is sent while the process is paused or starved for 10 s during every check.

**Test.** `test_check_that_a_second_pause_interrupts_does_not_restore_the_heartbeat`.
