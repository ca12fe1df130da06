# The operator's own loss curve

**Problem.** The only loss that an operator saw was the members' aggregate, by version. With rounds of varying length it does not say how long to train.

All options below were decided by argument or on synthetic curves, not on measured runs.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Who downloads | One `run follow` process that keeps the weights and applies verified deltas | `export` for each version downloads a checkpoint each time. An agent would be a member of the roster. |
| Where the curve is | A file in the cluster directory, which `status` and the status page already read | The replicated state needs a command and a format for something on which no decision depends. The cost: another copy of the directory does not show the curve. |
| The time axis | The training time in each version's audit record | The evaluator's clock is wrong after a late start, and wall-clock time makes a pause look like a plateau. |
| Which versions | At least 1% of the training time apart, and at least one evaluation's duration | Every version falls behind the retention on a slow machine, and gives thousands of points. |
| The trend | A least-squares line through the last quarter of the time, against two standard errors and 1% of the improvement | Two points mistake noise for a trend. The last half still says "falling" long after a plateau has begun. A fitted power law would promise a future that annealing and overfitting both break. |

With three real trainers on a two-layer model, the command evaluated 139 of the 198 versions of a 200 s run, and reported a falling loss at its end.
The other trends were seen only on synthetic curves.

The 1% is a judgement of what is not worth a further quarter of the time. The standard error covers the scatter between versions, not the choice of the held-out files.
