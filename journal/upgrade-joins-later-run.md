# After an upgrade from 0.4.0, `--resume` joined a later run

**Finder.** An independent model that tested the member's side.

**Symptom.** A member that had finished a private run with 0.4.0 was upgraded, started with `--resume`, and trained in a later run without privacy.

**Cause.** 0.4.0 wrote no `joined-run.json`, so the upgrade looked like the documented deletion of that file.

**Fix.** If the file is missing and the newest `training.json` has no key `pass_count`, the trainer creates the file for that record's run.
It then rewrites the record with the key, so that a later deletion joins the current run.

**Test.** `python/tests/test_run_selection_upgrade.py`.
