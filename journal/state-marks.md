# Detecting a restored member directory

**Problem.** The only evidence of a restore was a saved update that the directory did not know. In an independent check, 18 of
100 restores lost accepted deltas unreported. Worse, a copy from before an earlier run brought back its privacy ledger, and
with it the spent budget. An upload that ended `stale` left no evidence at all, although the operator had read it.

| Option | What it misses or costs |
| --- | --- |
| Store the inode and creation time of `state.db` | Misses file system snapshots, and reports every move to a larger disk |
| Read the saved updates of earlier runs | Misses late deltas, and stale or interrupted uploads |
| Answer the trainer only after the cluster has counted the delta | Misses nothing, but no delta could be handed over during an outage |
| **A file outside the directory** | Misses a restore of the whole machine |
| **A counter in the replicated state** | Misses a delta that is accepted offline; one small log entry per member and round |

The last two are built. Together they miss only a delta that is accepted offline on a machine that is then restored or lost as a
whole. Nothing that survives has seen that delta, and none of it has left the member.

**A counter alone is not enough.** A copy with an open task can accept a delta offline, and then has the original's count with
other content: two private releases for one ledger entry. So each mark has a random number. The next task waits for the
cluster to have the mark, so a copy can reach the original's count but never pass it.

**Only private uploads wait for the commit.** For the others it runs beside the upload, because a lost race costs only a report
that the file also gives.

**The whole residual is discarded**, although a copy that knows its last saved update holds no merged mass. An upload of the
original may still be held and be saved later, and checkers rely on one meaning of a declared loss.

The load generator's checker used to excuse such restores, and now counts each as a violation. In 100 restores of a real
agent during rounds, shortly after each copy, it found none: 56 losses were declared from a mark alone and 9 from a saved update,
and the other copies were current. A mark costs three coordinators 4 to 5 ms of CPU together when no two share a log write.

## Only the cluster

The [check on separate machines](independent-check.md#violations) hit the remaining case: an agent accepted a delta without a quorum, its
directory was restored, and a power loss erased the mark file.

| Option | Flaw |
| --- | --- |
| Fsync the mark file in a persistent directory | Fixes that history, but not a restored snapshot of the machine |
| Report a possible loss whenever a task is open and the mark file is missing | The machine then looks the same as after an ordinary power loss, so each of those would be reported |
| **Answer the trainer only after the cluster has the mark** | No confirmation during an outage |

**The first rejection of that option was a wrong guess.** The next task already waited for the mark, so the early answer gained no training.
The agent still stores the delta and starts its upload at once. Only the answer waits, which the trainer does in the background. The mark file is deleted.

Two more losses went unreported. The cluster took a second corrupt residual for a repeated report if no update was saved between them, so
every report now has the generation. By reading, an unsent report was dropped when the agent entered the next run; it is now sent first.
