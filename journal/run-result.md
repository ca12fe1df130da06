# The result of a run

This is the rule of 0.4.0. [result-votes.md](result-votes.md) describes its replacement.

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
| The best version whenever the trend has regressed | If most members stop reporting at version 5, a small rise at version 500 would deliver version 5. The regressed loss must also be above the best version's. |

**A small improvement.** 0.4% of the base loss was at first the only tolerance. One member on a tiny model went from 5.917 to 5.777 and ended at 5.791,
so the delivered last version lacked 10% of the improvement, and could have lacked 17%. A significant rise now also counts if it exceeds 3% of the
improvement. That fraction is what 0.4% was in the run with 400 members (0.0106 of 0.37), so such runs decide as before. It was not tuned further.

**One result for all.** The first design computed the result at each request, so that late reports of damage would count. Two adapters of
one run could then differ, and creating the next run changed the result too, because it drops the reports. A log entry now records it.

| When to record it | Outcome |
| --- | --- |
| When the run finishes | The last version has no reports yet. |
| At a bare majority of reports | One false report of two hides the damage. |
| After a fixed wait | Every `export` after a trainer has died is delayed. |
| **At the first request, once the running trainers have reported** | Chosen. A minority can delay it by a minute, and a majority until the run's deadline. |

The cost: if all trainers are down at that request, the versions after the last evaluation are delivered unchecked.

**Early divergence.** Four cases delivered a model worse than version 0, and each has a test:

| Case | Change |
| --- | --- |
| Most of the roster is offline, so no version has a majority | Majorities count the members that are training. Whoever is most of those controls the model anyway. |
| Most trainers start after round 1, so version 0 is never the best | Version 0 is retained, and is the fallback until there is a best version. |
| In a continued run, a member without a reference was compared with the base model, so damage looked like a gain | It is compared with the median of the others' references. |
| A loss that is not finite was not reported | It is reported as the largest loss. |

The first change also keeps the best version recent when most members stop, so the comparison in the last row of the first table remains only for private runs.

**A trainer that misses the finished task.** The agent leaves a run as soon as the next exists. Delaying `run continue` until every trainer has
finished would let one member block it. A run is replaced only after it has finished, so the trainer treats that as its end and requests the result.

**Private runs** report the loss of one short public text, whose noise does not fall with the number of reports. They fall back only after a rise of 2%.
That tolerance delivered a version of four tiny members with a loss of 5.048, against the base model's 5.024. Above the base model's loss, the ordinary
0.4% now applies. This can discard a small gain: in 60 steps of plain LoRA training of Pythia-14M (one seed), the public loss was 0.6% above the base
model's after 3 and 6 steps on mixed legal text, while the held-out loss was 2 to 3% below it. From step 20 on, and throughout on CUAD, both were below.
