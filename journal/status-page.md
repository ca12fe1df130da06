# One report for the status page and `status`

**Problem.** The coordinators computed the page's warnings, and the command added to them from the cluster file. Only that file says which
aggregators should exist, so the page lost a dead aggregator after 10 minutes and kept a removed one. The page's files also came from
the coordinators, so a reload during an outage showed a dial error and never recovered.

| Option | Cost |
| --- | --- |
| Replicate the list of aggregators | A second source of truth, and the page still needs a coordinator to load |
| Correct the report in the proxy | Two computations remain |
| **`sparsemerge dashboard` serves the files and calls the code of `status`** | Chosen. The coordinators' `/dashboard/` route is gone |

**Hung connections.** Trying three coordinators in turn, 8 s each, inside a 45 s browser timeout left "running" on the page. Now all are asked
at once. The page withdraws its claims when a request has been pending for 3 s, whatever the cause, and keeps waiting for the answer.
With stopped coordinators or a stopped `sparsemerge dashboard`, that took 3.9 to 4.5 s in four trials.
A background poller was rejected: it loads the cluster without a viewer, and its report can be older than that of `status`.

**Member history.** Reading it from the audit log takes time proportional to the log, and the log has at most 8 refusals per member and
round. The state therefore keeps, for the last run, a count and the last message per member and code, and one character for each of 100 rounds.

**Refreshes.** Replacing elements cleared the selection. The page now changes only the nodes that differ, and sorts only on request.
The first phone layout gave a name 60 pixels; a row now has two lines.

**The loss curve.** Each point was the median change plus the median base loss of those who had reported that version. Members evaluate different versions, so with three
firms whose losses all fell (base losses 3.47, 3.89 and 4.10) the curve jumped by up to 0.6 nats, twice the whole gain. Taking the base loss of all voters for the open versions
was not enough: after one of two firms changed its sample, `status` showed 3.602 "from 3.600" for a gain of 0.23. Now every point, also a closed one, is its change plus today's median base loss.
