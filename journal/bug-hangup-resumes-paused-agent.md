# Closing the terminal after Ctrl-Z uploaded training on removed contracts

**Found by** an independent model that checked the fixes of the signals and the restore. No release has this bug.

**How it showed.** An outbox waited, the trainer was paused with Ctrl-Z, and contracts were removed. When the terminal closed, the update was saved in 10 of 11 runs.

**Cause.** The agent [discarded SIGHUP](bug-terminal-signal-skips-stop-announcement.md), so it resumed its upload until the exiting trainer had released its pipe and its lock.

**Fix.** As the finder proposed, SIGHUP starts the agent's stop, unless it is ignored as under `nohup`.

**Test.** `TestHangupStopsASupervisedAgent`.
