# After Ctrl-C, the result waited for the member until the deadline

**Found by** an independent model that checked the fixes of the wait for a result. No release has this bug.

**How it showed.** With a one-way delay of 100 ms, or after a closed terminal on any link, `export` took `deadline_seconds` instead of 15 s.

**Cause.** The agent was in the trainer's process group. It got the terminal's signal and then the trainer's, and a second signal ends it before it announces its stop.

**Fix.** The agent has its own session. It still exits when the trainer does. Ctrl-Z no longer pauses it.

**Test.** `test_agent_is_outside_the_process_group_of_the_trainer_and_exits_with_it`.
