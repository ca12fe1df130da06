# The pacer held the consensus streams back

- **Found by** an independent model that tested large clusters.
- **Shown:** five coordinators with `link_mbit = 50` and 400 members stalled for minutes after the leader was paused for 4 s.
- **Cause:** a stream's writes waited for a turn once they added up to 8 KiB. Behind hundreds of transfers it timed out, and its next connection sent the same entries again.
- **Fix,** in three steps, with the leader paused in each round:

  | Change, added to those above | Longest round, s | Test |
  | --- | --- | --- |
  | The streams have priority | 94, 78 | `TestLogDoesNotWaitForThePacersTurns` |
  | A probe that a follower holds is repeated at 1 Mbit/s at most. Every read's heartbeat had repeated it: 12 MB/s in the simulator | 89 | `TestReadsDoNotMultiplyTheProbesOfALaggingFollower` |
  | Writes with priority take at most three quarters of the rate | 24 | `TestWritesWithPriorityAndOthersDoNotStarveEachOther` |

  Priority alone moved the stall to the blobs, whose transfers made no progress for a minute. Blaming the probes for that was a wrong guess.
  The leader's samples are the likely cause: a commit that waits makes them more frequent, and their debt made it wait. That was not measured, and the last row is one run.
- **Cost:** samples and snapshots take a third longer.
