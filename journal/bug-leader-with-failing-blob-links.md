# A leader whose blobs did not reach its followers kept the leadership

**Found by** an independent model that ran faults under load.

**Symptom.** A firewall dropped or reset the packets above 4,000 bytes from the leader to its followers. Heartbeats passed, and no version was published until the rule was removed, in 3 of 3 runs.

**Cause.** Only messages counted as contact. The first entry whose blob was only on the leader blocked the log, and the followers' failed fetches had no consequence.
A stalled transfer also kept its claim on the blob for 30 s, during which the receiver discarded the same blob from a member or another peer.

**Fix.** The transport marks a peer as a failing source for 15 s if all three passes of a fetch fail on its link, or if a transfer waits for 5 s while none from that peer receives a byte.
It then aborts that peer's transfers, asks it last, and gives it no claim. `Health` carries the mark. A leader that exchanges blobs with no majority steps down and campaigns late,
provided that a follower does exchange them with one. The leader refuses the proposals of a failing source after 1 s, so that its members move on. `status` and `cluster wait` show the link.

Slow links cause no election, because bytes count as progress and the duration of a transfer does not. A source that waits for its disk sends `102 Processing`.

**Failed attempt.** With the step-down alone, the new leader published 14 s late: it computed the same delta as the old one, whose stalled transfer had the claim.

**Result.** With 3 and 5 coordinators, the round with the fault took 7 to 11 s, and the leadership moved once. With 1 large packet per second on every link it did not move.

**Cost.** `Health` has two more fields and the status has `failing_sources`; older releases ignore them. If blobs fail on all links, an election can recur whenever a mark expires: 2 in 90 s.
A coordinator of 0.4.0 sends no `102`, so during an upgrade a verification of over 5 s marks it, and delays `cluster wait` by up to 15 s. It also reports no failing source and never steps down.

**Independent check.** Restarts, pauses, partitions, empty disks, lost blobs, 10% packet loss and links of 4 Mbit/s caused no mark. A [starved cluster](bug-starved-cluster.md) does get false marks:
with 400 members and three coordinators on one core with 22 to 40 busy loops, 1 of 4 runs had four marks and a needless election. The probable cause is that a peer's handshake waits behind those of the members.
The runs of both builds vary too much to show an effect on the saved updates.

**Tests.** `TestLeaderWhoseBlobsDoNotArriveIsReplaced`, `TestLeaderWithFailingBlobLinksIsReplacedOnce`. Against false alarms: `TestSlowBlobLinksDoNotCountAsFailing`,
`TestSourceThatWaitsForItsDiskDoesNotCountAsFailing`, `TestFailingBlobLinksCauseNoElectionThatCannotHelp`.
