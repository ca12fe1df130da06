# An undecided experiment lost its trained weights

- **Found by** an independent model that tested the [previous fix](bug-untrained-runs-delete-result.md). No release had it.
- **Shown:** `export --last` of an experiment without votes failed after five further ones.
- **Cause:** that fix first kept the limit of four for experiments whose result and best version were the start. Missing votes give that state too, and do not show that the training is worthless.
- **Fix:** no limit remains.
- **Test:** `TestOnlyTheOperatorDeletesTheWeightsOfAReplacedRun`.
