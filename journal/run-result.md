# The result of a run

**Problem.** After a regression, `export` and each member's `adapter` were the damaged last version. Only `export --best` avoided it.
A rollback is no option, because published versions never decrease.

**Decision.** The result is a separate question to the cluster, `GET /v1/runs/RUN/result`, computed from the replicated losses. The agent
downloads that version into a file of its own, so the version that it holds stays the last. These options were decided by counterexample:

| Option | Why it was not taken |
| --- | --- |
| Always the best version | On a plateau the best is noise, and it can be old if few members evaluate. |
| Only after a regression | With up to 4 members that needs a rise of 2% of the base loss. Two rounds of gradient ascent on a tiny model raised it by only about that much, and undid most of the gain. The result uses 0.4% at every size. |
| The result in the finished task | The last version is evaluated only after that task, so damage in the last round would be delivered. |
| The result in the view | A view shows only the newest run. `run continue` would take the result from a member that still downloads it. |
| A command that fixes the result for ever | If the trainers are down when the run stops, their later reports of damage would be ignored. It also needs a format change. |
| The best version whenever the trend has regressed | If most members stop reporting at version 5, a small rise at version 500 would deliver version 5. The regressed loss must also be above the best version's. |

**Waiting.** A replica delays the answer while a member that has evaluated before, and whose trainer still runs, has not reported the last
version, for at most a minute. Answering at a bare majority would let one false report of two hide the damage. A fixed wait would
delay every `export` after a trainer has died. The cost of the choice: a report that arrives later can still change the result, so two adapters
of one run can differ. Each names its version.

**Private runs** report the loss of one short public text, whose noise does not fall with the number of reports. They fall back only after a rise of 2%.
