# A replica ignored the voters that its own log did not list

**Found by** an independent model that tested the replication on real processes.

**Symptom.** A coordinator that had missed a replacement could not fetch blobs from the new voter. An old disk probed only retired peers. The successor of an only coordinator probed nobody.

**Cause.** The stored membership replaced the configured addresses at the start, and only members were probed or asked for blobs, although any authenticated coordinator's messages were obeyed.

**Fix.** Configured peers stay until they are retired, and every connected coordinator is probed and is a source of blobs. The cluster file keeps the address of a replaced only coordinator. An overwritten, uncommitted change of the voters no longer makes recoveries wait for all of them.

**Cost.** None.

**Tests.** `TestReplicaThatMissedReplacementFetchesFromNewVoter`, `TestOldDiskRecoversAfterAllItsPeersWereReplaced`, `TestOnlyVoterIsReplaced`, `TestOnlyCoordinatorIsReplaced`, `TestOverwrittenMembershipChangeDoesNotBlockRecovery`.
