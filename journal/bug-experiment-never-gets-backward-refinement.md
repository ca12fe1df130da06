# A voter of an experiment waited 30 s for a refinement that was never built

- **Found by** an independent model that tested the coordinators, before the release.
- **Cause:** a finished experiment's tasks ended with its compressed checkpoint, after which the refinement to the best version becomes due.
- **Fix:** they also run while that is due.
- **Test:** `TestFinishedExperimentKeepsItsServiceUntilTheBackwardRefinementIsBuilt`.
