# Disks that filled during a publication blocked every command

- **Found by** the project's simulator, after the [first fix](bug-full-disks-have-no-way-out.md).
- **Shown:** another program filled two followers before the leader heard of it. The publication's entry could not commit, and held up all later ones.
- **Cause:** Raft drops an uncommitted entry only under a leader that lacks it, and the leader, whose own disk worked, kept its role.
- **Fix:** each follower reports the blob that its disk has refused. A replica that has such an uncommitted entry while a majority refuses steps down and does not campaign.
  The full replicas elect one of themselves, whose first entry replaces it. Only the election timer changes, so safety is Raft's.
- **Limit:** the refusing replicas must be a majority by themselves. With one of three down and one full, the third cannot vote for a shorter log.
- **Test:** `TestCommandWithoutBlobsCommitsAfterAnEntryThatNoMajorityCanStore`.
