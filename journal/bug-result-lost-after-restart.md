# A trainer that was down during a replacement never delivered its result

**Found by** an independent model that tested `sparsemerge-train` and the Python API.

**How it showed.** `member/adapter` and `adapters/` lacked the run in which the member had trained.

**Cause.** A start knew only the current run. The adapter was also written without fsync.

**Fix.** Before it leaves [the joined run](bug-trainer-joins-another-run.md), the trainer has the agent write that run's result with the export's
code, which needs no base model. The directory is fsynced before and after its rename.

**Test.** `test_restart_delivers_the_replaced_run_and_only_a_new_start_joins_the_next`. No test cuts the power.
