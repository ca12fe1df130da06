# `run delete-weights` accepted a name that several runs had

- **Found by** an independent model that tested the new command. No release had it.
- **Shown:** with a name that three replaced runs shared, it deleted the newest result.
- **Cause:** it resolved `--run` like the other commands, and `run continue` keeps a run's name.
- **Fix:** it needs the whole id.
- **Test:** `TestWeightDeletionNeedsTheWholeID`.
