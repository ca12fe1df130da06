# A trainer without `--follow` joined another run

**Found by** an independent model that tested `sparsemerge-train` and the Python API.

**How it showed.** A trainer that was started for a private run joined a replacement without privacy that came during its scan. After a withdrawal, or
a restart by its service, it joined the next run.

**Cause.** Its run was a local variable, which was set after the scan, and not compared after a withdrawal.

**Fix.** `joined-run.json` stores the first run that a start sees, also during the scan, and whether the member has trained in it. `RunSelection`
alone decides what follows a replacement, and `iterate_rounds` refuses any other run than the one that it chose. Only a start after the delivery of
the result chooses anew. A boot starts a service again too, so the unit passes `--resume`.

**Rejected.** An exit code that the unit does not restart: it covers neither a crash nor installed units. Detecting systemd by `INVOCATION_ID`, which
terminals inherit.

**Cost.** After a trainer was stopped in one run, the first start in the next only delivers the old result. A refusal lasts until the file is deleted.

**Test.** `test_trainer_lifecycle.py`.
