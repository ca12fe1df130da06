# Ctrl-C of a simulation took 3 s per member

**Found by** an independent model that checked the fixes of the wait for a result. No release has this bug.

**How it showed.** A simulation with 20 members exited after 60 s.

**Cause.** With [their own sessions](bug-terminal-signal-skips-stop-announcement.md), the agents did not get the terminal's signal, but the cluster did. The simulator then stopped
one agent after another, and each tried to announce that for 3 s.

**Fix and test.** Those for [Ctrl-Z](bug-agent-outlasts-paused-trainer.md).
