# After Ctrl-Z, the agent uploaded training on contracts that had been removed since

**Found by** an independent model that checked the fixes of the wait for a result. No release has this bug.

**How it showed.** An outbox waited for the network. The trainer was paused with Ctrl-Z, contracts were removed, and 15 s later the network returned. The update was saved.

**Cause.** A [fix for Ctrl-C](bug-terminal-signal-skips-stop-announcement.md) had given the agent its own session. The paused trainer kept the lock that tells the agent that the contracts are monitored.

**Fix.** That change is undone, so Ctrl-Z pauses both.

A trainer that is paused alone has [its own fix](bug-paused-trainer-holds-nothing.md).

**Test.** `test_agent_is_in_the_process_group_of_the_trainer_and_exits_with_it` replaces the test of the undone change, as the finder proposed.
Another independent model found it, together with `TestSignalsDoNotInterruptTheStopOfASupervisedAgent`, at least as strict. `TestClosedOutputPipeDoesNotKillASupervisedAgent` covers SIGPIPE.
