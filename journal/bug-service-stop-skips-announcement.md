# After the service was stopped, the result waited for the member until the deadline

**Found by** an independent model that checked the fixes of the wait for a result. It sent the signals of systemd itself. No release has this bug.

**How it showed.** With a one-way delay of 100 ms, `export` took the whole timeout instead of 15 s.

**Cause.** systemd sends SIGTERM to both the trainer and the agent. The trainer's own SIGTERM was the second one, which ended the agent before it had announced its stop.

**Fix and test.** Those for [a terminal's signals](bug-terminal-signal-skips-stop-announcement.md).
