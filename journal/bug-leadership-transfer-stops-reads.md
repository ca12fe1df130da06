# A leadership transfer stopped all reads once two of three disks were full

**Found by** an independent model that tested the operator's tools. It saw the failure once.

**How it showed.** A follower's disk filled, and it fell behind. After the leader's disk filled too, `cluster backup` and `export` exited with 3 until space was freed.
Seven first attempts did not reproduce it, because the leader's log still had room in its last block. With commands that use up that block, 4 of 4 did.

**Cause.** The leader transferred its leadership to the third replica. A new leader serves no read before it has committed an entry of its term, and no majority could store one.

**Fix.** A leader with a failed disk stays unless the other voters that are eligible or silent are a majority. A silent voter counts, because the successor may reach it. The same case passes 4 of 4.

**Cost.** If the transfer needs a follower whose disk had failed, it waits until that follower is eligible again, up to 5 s after its last failure.

**Still open.** Any other change of the leader has the same effect while most disks are full: a restart of the leader (2 of 2), or a transfer to a follower whose full disk has failed no write of a blob or the log yet (2 of 5).
Raft must store a vote and an entry, so a fix needs reserved disk space or a backup without a read barrier. Freeing space ends the stall, and nothing is lost.

**Tests.** `TestReadsContinueAfterTheDisksOfAFollowerAndTheLeaderFill` and `TestLeaderWithFullDiskTransfersLeadershipAlthoughItHearsOnlyOneFollower`.
`TestReadsResumeAfterTheLeaderRestartsWhileAllDisksAreFull` is expected to fail.
