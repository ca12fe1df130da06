# `--report` ignored `--run`

**Found by** an independent model that tested the trainer. `sparsemerge-evaluate --report member --run trial` scored the production adapter, and sent the scores for production.

**Cause.** Only the mode that follows a run read the flag.

**Fix.** It selects an experiment or a run id among the member's results. Every flag that a mode would ignore is refused.

**Test.** `test_report_is_of_the_named_run` in test_tasks.py.
