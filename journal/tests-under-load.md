# Tests on a starved machine

One cluster test failed once in CI. To find the others of its kind, the test binaries ran in two to eight copies on two cores that other
work also used. One failure was the system's; see the returning member in [reserved-slots.md](reserved-slots.md). These were the tests':

| The test assumed that | What the system correctly did | The test now |
| --- | --- | --- |
| a former sign flipper's honest delta arrives within a 1 s round (failed 3 of 3 runs) | its agent sent the negated residual, and screening suspended it again | trains that member in lockstep mode |
| a client has an idle connection when replies begin to be dropped | it reconnected, and no handshake could end | lets handshakes pass |
| the final residual check happens within about five empty rounds | the agent's backoff made it take an update as each round opened | is unchanged; that was [a bug](bugs-agent.md#after-four-empty-rounds-a-trainer-with-files-got-no-task) |
| a member without requests is not absent within 3 s | closed the round empty | keeps the members polling |
| no aggregator is descheduled for 600 ms | reassigned the shard | sets a long merge timeout in the test binary |
| no replica loses its leader during 60 submits | transferred blobs again | allows one transfer for each submit that it made |
| the status is read within 15 s of a round | warned of too few trainers | keeps task requests open |
| 530 handshakes take less than 20 s | timed out the first stalled upload | connects first |
| two reports are requested in the same second | stated two different durations | ignores that duration |

Screening also follows a publication asynchronously, so the tests that depend on its round wait for it. That race was found by reading.

## With previews and selected uploaders

Three runs of CI each failed on another test. The cluster tests then ran for 100 minutes on six cores at a load average of 70 to 200, some under the race detector, and some while
their processes were paused at random for 50 to 500 ms. The pauses found one race in seven runs, at little CPU time.

| The test assumed that | What the system correctly did | The test now |
| --- | --- | --- |
| its fast member uploads within a timeout of 0.22 s | called the slow member as a substitute | uses `planned_clock`, whose timeout is 90% of the deadline |
| the next round is open once an update is saved | opened it after the member had rejoined, with a larger roster | waits for that round's task |
| an agent sends with its delta | kept it on standby, and recorded the selection separately | counts only resolutions |
| a returning agent gets a task in the open round | saved it from its residual, which gives no task | runs further rounds in that case |
| no blob transfer is interrupted | disconnected a peer that was descheduled for 2 s, and repeated its transfers | counts only transfers that did not fail; the total must still be exact |

Three tests timed out under the race detector at a load of about 140. [strictness-of-checks.md](strictness-of-checks.md#intermittent-tests) has their causes.

## What remains

Timeouts of 1 to 4 minutes and round deadlines were not widened. They still expire when a cluster is starved until it has no
leader: two copies of `test/faults` on two shared cores could not enrol 400 members, and the rounds of the test of invalid input
reached their 30 s deadline. The agents' crash test needs a delta to be saved within its 2 s deadline.

After such an availability violation, the load generator also reported wrong sums. It had been canceled within the check of a version,
and applied that version again. Only the first violation of such a report counts.

## Wrong guesses

- That the unseeded noise of the private step-size test was near its limit. Eleven runs varied by at most 0.05 for either batch size, with at least 0.54 to spare.
- That a delay of 1.2 s in each residual check would reproduce the final check's failure. It took eight rounds without a check.
- That `taskset` confines the load. Dozens of clusters on one disk raised commits to 2 s, so later runs kept their files in memory.

## A member that returns after the next roster

`TestRestoreThatLosesOnlyUnsentDeltasIsReported` timed out once under the race detector at a load of about 100. Its member stops cleanly, which announces an absence, and restarts.
The other member's agent took an update from its residual and closed the round 0.14 s after that restart, so the next roster lacked the first member, and the test drove nobody in it.
Forcing that order reproduced the stall, and the member got its task one round later, after its return. The test was wrong: the other member now sends only after a delta, and the test waits for the return. Its assertions are unchanged.
