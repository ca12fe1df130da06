# A delayed `run update` undid a later one that changed nothing

**Found by** an independent model that checked the ordering of the operator's commands.

**How it showed.** An update to `screening=false` was delayed. `run update --set screening=true` was confirmed, the first request then arrived, and screening was off.

**Cause.** Only a command with an effect raised the [count of commands](bug-late-command-undoes-later-command.md), and restating the present settings has none.
That is exactly what an operator does to cancel an update that has timed out.

**Fix.** Every numbered command that succeeds raises the count.

**Cost.** One log entry for a command that changes nothing else.

**Test.** `TestADelayedUpdateDoesNotUndoALaterOneThatChangedNothing`.
