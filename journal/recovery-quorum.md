# How many answers a recovery needs

## Problem

A recovery waited for every other voter. With five coordinators and one down, two reboots or a power cut stopped the
cluster until an operator overrode it.

## The count

Replica R may have forgotten an entry that a quorum Q with R in it stored. R is safe if one other member of Q answers with a
complete log. Q has 3 of 5 voters, so R and the peers that do not count must be at most 2: three of the four peers must count.
With three voters both peers must.

After a power cut no log is confirmed. Assume that at most one is undetectably old. If R only rebooted, either R is that one and
all answers are complete, or R has forgotten nothing. If R is empty, one rebooted peer must be discounted. A test enumerates
all combinations and shows that the rule accepts exactly the safe ones.

Two consequences were not obvious:

- A voter that is up but slow looks like one that is down. So rebooted peers count only after 5 s of silence, which keeps
  the tolerance of two old disks while all five are up.
- An empty disk that is rebooted during its recovery has a term and part of a log, and would look merely rebooted. Its
  writes now carry epoch 0 until it has caught up. The log format is unchanged.

## Counting is not enough

The first plan was to change only the count. But the silent voter can be alive, and hold promises from R's lost disk. When all
voters had to answer, it was among them.

| Counterexample | Change |
| --- | --- |
| The silent voter leads and has R's acknowledgement. After the probes, one follower receives the entry and it commits. R and two others elect a leader without it | Peers adopt a higher term before their last report |
| The silent voter is a candidate with R's vote. Lost vote requests have taken its term to 7 while the others are at 3. R recovers at 4 and can vote again in 7 | A replica adopts a pre-candidate's term before it answers |
| A recovery itself raises the highest term, which a majority may not have reached | A middle probe round spreads it first |

Together they keep an invariant: no term exceeds by more than 1 the term of a majority. Each is a scripted test that
fails without its change; the third shows a recovered term below that of the lost disk, not a lost entry. In 300 random schedules each, turning off the fence, the
pre-vote rule or the later rounds lost nothing, so the random schedules would have passed the unsafe protocol. They do find the
weaker counts: 47 of 300 lose data with one answer fewer, and 19 if empty disks count.

On real processes with one of five down, acknowledgements paused for 0.1 to 0.5 s after one reboot, 5.2 s after two at once and
5.8 s after a power cut. The release before never resumed after the second reboot.

## Rejected

- **A large jump of the term** instead of the invariant. The silent voter can have made the same jump.
- **A witness for three coordinators.** To know whether a disk is current it must see every write before the acknowledgement, on a
  disk of its own. That is a fourth voter without the blobs, on the critical path. Not built; the docs recommend five.
- **A marker that a clean shutdown writes to the disk.** A backup of the stopped machine contains it.
