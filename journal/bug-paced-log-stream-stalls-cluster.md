# The pacer held the consensus streams back

- **Found by** an independent model that tested large clusters.
- **Shown:** five coordinators with `link_mbit = 50` and 400 members stalled for minutes after the leader was paused for 4 s.
- **Cause:** a stream's writes waited for a turn once they added up to 8 KiB. Behind hundreds of transfers it timed out, and its next connection sent the same entries again.
- **Fix:** the streams have priority, as the leader's samples do. They still count, so the other transfers make room.
- **Cost:** a snapshot is sent at the link's full speed, on one connection.
- **Test:** `TestLogDoesNotWaitForThePacersTurns`.
