# `sparsemerge-evaluate` exited with 0 when the coordinators had lost their disks

- **Found by** an independent model that tested the operator's tools.
- **Cause:** a view without the run counted as the run's end.
- **Fix:** the evaluation ends successfully only if the cluster still knows the run.
- **Test:** `TestEvaluationFailsIfTheClusterHasLostItsRun`.
