# The agent's durable state

**Problem.** The residual is 160 MB at the reference size and cannot be recomputed. It changes three times a round: a
delta is added, an update is taken out, and the update may come back. The first two must be atomic with the signed bytes,
and the trainer's delta must count once whichever process dies.

Options, compared by the bytes that they fsync per round at 40M parameters. Only the last was built.

| Option | Bytes | Flaw |
| --- | --- | --- |
| Rewrite the residual at each change | 320 to 480 MB | up to 2.4 s at 200 MB/s, part of it between a round's close and the next task |
| Change one file in place, with the delta as a redo log | 320 MB | decay is not idempotent, so recovery needs a marker per page |
| Store the residual as bfloat16 | 80 MB | rounding loses 2^-9 of each entry per round, which no ledger term declares |
| Send the update before the residual is durable | 160 MB, off the path | after a power loss the merged mass belongs to a delta that was never accepted |
| **An immutable dense file, minus one sparse update kept in the database** | 160.5 MB | chosen |

The update is subtracted when the file is next read. A saved update flips a flag, and a stale one is dropped, so its
return is exact; adding it back in float32 would round twice. One update is enough because of an ordering rule: a task is
issued only once the outbox is resolved, and a delta is accepted only for an issued task. The same rule lets one commit
accept the delta and fill the outbox, so no state has a delta but still owes its update. The task's descriptor is stored,
so a restarted agent accepts the delta without the cluster.

**The small state** could be a JSON file and an append-only ledger, but then a ledger record and its state change need a
hand-written recovery rule. bbolt commits both, with the outbox. It locks its file, so the agent opens it per transaction;
`member status`, `verify` and checkers can then read a live directory. A commit that fails for an unknown reason stops the
agent, because the meta page may or may not be on disk. A full disk and a lock timeout are known to precede it, and are retried.

**The ledger holds events, not vectors.** Cumulative `accepted` and `decayed` vectors would triple the writes, and
would be the agent's own arithmetic checking itself. A checker replays the trainer's deltas and the cluster's saved updates.

**An old disk loses its whole residual.** Subtracting the updates saved since the copy looks thriftier, but they came
partly from deltas that the copy never saw, so the result would send negative mass. The open task is dropped too: its delta
file may be in the copy, and already merged. [Marks](state-marks.md) reveal a copy that knows the last saved update.

**A late delta waits for the next round's delta.** Sending at once when the next round opens would fill its quorum
with updates from an old version before anybody had trained on the new one.

## Checks of the tests

Four faults were injected into the code, and each failed the tests: a returned update stays subtracted; a declared loss keeps the
residual; the manifest's verdict is always "not saved"; the advisory hold is ignored.

## Bugs found

- An update whose receipt never arrived cost 20 s instead of 10 s. After the upload timed out, the agent went on with the
  view from before the upload, in which the round was unpublished, and uploaded again. It now reads the view again.
- By reading: after a commit with an unknown outcome, another goroutine could commit on top of the old in-memory state
  before the process ended. The failure is now sticky.
- In the test proxy, twice. It recognized an update by the bytes sent since the last response, which a TLS session ticket
  reset; and a first round's update can be smaller than a handshake. It now counts per connection, from the second round on.
