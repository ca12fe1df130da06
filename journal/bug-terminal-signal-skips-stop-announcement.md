# After Ctrl-C, the result waited for the member until the deadline

**Found by** an independent model that checked the fixes of the wait for a result. No release has this bug.

**How it showed.** With a one-way delay of 100 ms, or after a closed terminal on any link, `export` took `deadline_seconds` instead of 15 s.

**Cause.** The agent was in the trainer's process group. It got the terminal's signal and then the trainer's, and a second signal ends it before it announces its stop.

**Failed attempt.** The agent got its own session. Then [Ctrl-Z no longer paused it](bug-agent-outlasts-paused-trainer.md), and [Ctrl-C of a simulation took minutes](bug-simulator-stops-agents-slowly.md).

**Fix.** With `--exit-with-stdin`, a second SIGTERM, SIGHUP and SIGPIPE do not end a process in the middle of its stop. Its parent kills it after a timeout. A second Ctrl-C still ends it at once.

**Rejected** without an attempt: closing the agent's input instead of sending SIGTERM, because the trainer's forked processes share that pipe.

**Test.** `TestSignalsDoNotInterruptTheStopOfASupervisedAgent`.
