# One member directory in several runs

**Problem.** A directory had one run. A second directory for an experiment would have been a second member, with its own exclusions and privacy budget.

## Options

All were compared by reasoning; only the last was built.

| Option | Flaw |
| --- | --- |
| One agent process and one `state.db` per run | The cluster keeps one mark per member. With one per run, a restored directory could begin a new experiment whose empty mark reveals no lost exclusion or ledger entry |
| One state, and one trainer at a time | Simplest, but production stops during every experiment |
| Two trainers on one corpus | Each scan, barrier and withdrawal would have to be agreed between two processes, and their `--data` can differ |
| **One agent and one state with a `runState` per name; a run directory with its own corpus for each trainer** | The text is stored and scanned once per run |

A trainer opts in by creating `experiments/NAME`. The name is a prefix of the socket's routes and not a header, because an older agent would ignore a header and serve the production run.

## What sharing needed

Each of these has a test in `experiment_test.go`.

| Shared | Failure with the rules of one run | Rule |
| --- | --- | --- |
| Exclusions | The first run's discard cleared the flag for all | An epoch, which each run compares with its own |
| The mark | The first run adopted the cluster's mark, and so erased the evidence for the others | One commit declares the loss in every run |
| | An old copy with two open tasks advanced twice, and overtook an original that was one delta ahead | With experiments, a delta waits until the previous mark is recorded |
| The privacy ledger | A trainer without privacy could use the entry that another run's trainer had just written | The entry must name the delta's run and round |
| | Two trainers would each plan with the whole remainder | A lock, so only one trains with privacy at a time |

Charging at the end of a round under a short lock would allow two private trainers, but a run is planned to use up an own budget, so the second would only waste its steps.
A run without a trainer downloads nothing while there are experiments, since it would take the link from the others.

`torchrun` refuses `--run` as an ambiguous abbreviation of its `--run-path`, even after the script's name. The trainer therefore also takes `--experiment`.

## The split of the agent

One type had 113 methods. The directory's part is now `agent`, `stateStore`, `markTracker` and `restrictionRecorder`. `runAgent` connects the components of a run, each of which
gets only what it calls. They still share one transition mutex, because a delta and the mark must be one commit. The declarations and the wiring made the package longer, not shorter.
