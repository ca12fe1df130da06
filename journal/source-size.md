# The size of the source

## Go in 0.6.0

**Problem.** The source without tests grew from 68,010 lines in 0.5.0 to 86,305, of which 72% are Go, and 0.6.0 was to be no larger than 0.5.0.

    git ls-files | grep -E '\.(go|py)$' | grep -vE '_test\.go|/tests/|^test/' | xargs cat | wc -l

**The goal is missed.** The deletions below remove 863 lines of Go, where 18,295 lines were needed in all.

| Deleted | Lines |
| --- | --- |
| In `legacy`: the results and refusal messages of old commands, the split into a decision and its effect, and copies of the rules and types that format 6 has not changed | 570 |
| A body decoder and a parser of the run's id in each handler, handlers that differed only in their blob, the loops around `wait.Broadcaster`, the second list of an old snapshot's blobs, and the second copies of the score search, the curve's downsampling and the coordinate map's download | 282 |
| Unused declarations | 11 |

**Method for `legacy`.** The stored logs of the five releases must replay to the recorded digests, but they reach only some branches. So the package before and after
the change also applied the same 37,661 generated commands, of which 12,724 changed the state. Snapshots, conversions and sampled lists of blobs were identical.
An earlier run had found a difference in `AddCheckpoint`.

**Wrong guess:** that nobody reads the result of an old command. During a rolling upgrade, an upgraded leader answers the old coordinator that has proposed it.
It now sends no result, and the proposer takes that of its own state machine, as every release does when the leader's answer is lost.

**Wrong guess, again:** that the growth was repetition. `deadcode` found three functions, which only tests called. Outside `legacy`, `duplicates` found only
short blocks. No function that only forwards was worth removing, and a shared helper for the commands' `--run` flag saved nothing and was reverted.

| Kept | Why |
| --- | --- |
| The trend and the tally in `legacy`, about 1,500 lines | They decide pauses and results, which are in the state. Without them a replay reaches another state, and an old follower cannot read a snapshot that the leader has converted |
| The members' rules in `legacy`, about 240 lines | With `round.State` embedded, the snapshots no longer have the releases' digests, which are the test of the replay |
| The routes for whole weights and a delta's prefix | They are part of the released protocol |
| The fallbacks for `ErrUnknownRoute`, and the status 404 in `callPeer` | The operator's machine is upgraded first, and coordinators of two releases run together during an upgrade |
| The decoder of delta format 1 | Stored deltas use it |
| Three tests for an anonymous health check | One limits the connection, and two authorize it in different servers. An anonymous role would join the code that publishes revocations |
| The fields that the coordinator's services have in common | Each service has only what it needs. A shared struct would give all of them everything |
| `faults.RebootTargets`, `GetMaximumEncodedSize`, and methods of the agent's client that only tests call | They would move to a test file |

Reaching the goal takes the removal of documented features. Ending the replay of old logs would give 3,696 lines.

## Python in 0.6.0

**The goal is missed here too.** These deletions remove 187 lines, and the fixes of a member's model card and of a share that hangs add 22 outside `documents/`.

| Deleted | Lines |
| --- | --- |
| In `documents/`: rules that the quarantine replaces, a second reading of PDF forms, and forwarders ([quarantine](quarantine.md#the-size-of-documents)) | 152 |
| The `__main__` blocks of four commands that only their console scripts start | 16 |
| The re-exports of `redaction` | 10 |
| A second way to disable an adapter, in the check of quantization | 9 |

`vulture` finds no dead code. With a minimum of four lines, `duplicates` finds one literal pair in `python/sparsemerge`, the end of two `finally` blocks. The others have only the same shape.

| Kept | Why |
| --- | --- |
| A `main` that only calls `run_entry_point` in each command | Tests call the commands without its signal handlers |
| `BrokenPipeError` in `--print-text` and in `sparsemerge-review` | In `run_entry_point` it would also hide the broken pipe to `sparsemerge run follow` |
| Three checks for a saved adapter's weights | Each names another remedy |
| The acquisitions of the trainer's lock and of the ledger's | They share three lines, and a common function would be as long |

## Release 0.4.0

**Problem.** The source without tests grew from 32,000 to 47,266 lines in two releases, and 0.4.0 was to be no larger.
Only deleting mechanisms counts: not denser lines, fewer comments, moved files, or the loss of a documented behaviour or a check.

    git ls-files cmd internal python/sparsemerge | grep -E '\.(go|py)$' | grep -v _test.go | xargs cat | wc -l

**The goal is missed by 5,028 lines:** commit `8db390a` has 52,294.

### Lines per feature

Net lines of the commits since 0.3.0, each counted under its main subject.

| Feature | Lines |
| --- | --- |
| Pipelined rounds in the agent, the trainer and the load generator | +1,090 |
| A run's result, loss reports and the status page | +634 |
| Rounds that the leader decides, their derived length, and a run's duration | +601 |
| The simulator's clock, overlapped DiLoCo, and the trainer's recipe in the simulator | +577 |
| Download caches, manifest excerpts, slow links, and benchmarks on several machines | +560 |
| Evaluation on the operator's files | +550 |
| Privacy budgets per run, and discarding the residual | +324 |
| A larger coordinate map, with quantized factors | +275 |
| Training on every passage, and grouping drafts | +190 |
| Revocations on nodes that have lost their disk | +142 |
| Correct attention gradients, and the check of the fast kernels | +78 |
| Documents: renderers in place of layout estimates | -158 |
| The deletions below | -165 |
| One rule for step sizes, and keeping the residual | -288 |
| Deleting protocol level 1, the old recipes and the encoder of delta format 1 | -432 |
| Other changes | +229 |

### Deleted

| Mechanism | Lines | Cost |
| --- | --- | --- |
| Packed prediction and tiled transposition, which only stored deltas of format 1 still used | 64 | At rank 32 their prediction takes 9.2 to 9.9 ns per sum instead of 1.8 to 2.8, about 0.3 s more for 40M parameters. Format 2 decodes in 5.1 to 6.1 against 4.7 to 5.7. Three alternating runs, one core, busy machine |
| Opening a staged coordinate map for a size that the blob store knows | 26 | |
| Unused declarations, forwarding functions, and a copy of `AggregatorStatus` | 26 | |
| Two interfaces of the fault injector with one implementation each | 18 | |
| One of two wrappers around the agent's delta downloads | 14 | |
| Second copies of the conversion of an error to a refusal, and of `--exit-with-stdin` | 8 | |
| Own least squares, for gonum's | 5 | |
| The agent's catch-up from a coordinator of 0.1.0 | 5 | Servers are upgraded first, and the error says so |

**Wrong guess:** that two releases of growth had left thousands of dead or repeated lines. `deadcode` found four functions that the binary
with fault injection does not reach, and none that tests do not reach either. `vulture` found only callbacks and fields that libraries or `getattr` use.
The largest runs of similar lines outside tests were import lists, struct fields and command declarations. The load generator already uses the
client, the planner and the encoder of the agent, and the simulator uses the trainer's recipe.

### Rejected

Sizes are estimates from the files' lengths. Speeds are those of the linked entries.

| Candidate | Lines | Why it stays |
| --- | --- | --- |
| Moving the fault injector, the history checker and the `*test` packages to `test/` | 2,700 | It deletes nothing, and `bench` needs the first two |
| Replaying the logs of formats 1 to 3, and rounds during a rolling upgrade | 450 | Stored data must open whole, and the upgrade is documented. Only about 30 of these lines propose old entries |
| Catch-up from the newest weights, in favour of checkpoints | 500 | It is what lets a slow link catch up ([catch-up](catch-up.md)) |
| Fused layers and the factor cache | 240 | Without them the trainer reaches 46 to 61 tokens/s instead of 78 ([trainer throughput](trainer-throughput.md)) |
| One implementation of the sums for `verify` and the history checker | 100 | The checker has to be independent of the product, and `verify` is part of the product |
| The quorum gate | 75 | It gains 20% of the median acknowledgement and some CPU time, which is at its limit ([coordinator speed](coordinator-speed.md)) |
| The limit on concurrent TLS handshakes | 65 | Heartbeats would wait for a burst of handshakes ([handshake limit](handshake-limit.md)) |
| Lockstep rounds and plain coordinates in the load generator | 120 | They are the default and a released flag of `bench` |
| Flushing large blobs in chunks | 40 | A checkpoint would delay a write by up to 330 ms instead of 27 ([blob write path](blob-write-path.md)) |
| One query between coordinators for both readiness and status | 40 | Coordinators of 0.3.0 use both during an upgrade |
| Reflection in place of the list of a log entry's operations | 28 | Tried in commit `41ddf5a` and reverted: the compiler no longer checked that each field is an operation, and `unparam` reported nine of them |
| Five methods of the agent's Go client that only tests call | 30 | They would move to a test file |

Reaching the goal takes the removal of documented features, which is a decision about the product.
