# A restore that cannot roll versions back

**Problem.** A backup is always older than what members hold. If its run continued, the cluster would sign a second,
different version 41, and break the promise that no client sees an older version after a newer one.

| Option | Why not |
| --- | --- |
| Copy the coordinators' data directories | One old disk is repaired by its peers. All of them together look like a power cut |
| Continue at a version number far ahead | The manifest chain has a gap, and "previous plus the saved updates" is false |
| Rebuild the missing versions from members | Members keep weights, not updates, and one hostile member could supply the state |
| **Restore only into an empty cluster, end the run, continue as a new run from its export** | chosen: it costs the rounds since the backup and the members' residuals |

Members never see the restored run. The test trains past the backup, erases all three disks, restores, and lets the same
agents, still running, train the new run.

**A backup never replaces another.** The first design refreshed a directory and downloaded only new blobs. A nightly
job would then overwrite the only good backup with the empty state of a cluster that had just lost its disks. A complete
backup of 20,400 members and a 40M-parameter run with two retained rounds was 335 MB and took 1.4 s, and its restore 5.5 s
(busy machine, in memory), so there was little to save.

**Bug: the backup borrowed the replicas' blob store.** When that store gained subdirectories, the backup's layout changed
without a new format version, which a test noticed. The state itself had no digest either, so a damaged byte could have
been restored. The backup now owns its layout and stores the state under its digest, like any blob.

## Which member keys a restore accepts

**Problem.** A key in the backup may have been stolen and replaced since. 0.5.0 merged three histories to find out: the operator's
`member-changes/`, each coordinator's `member-keys.json`, and each member's `replaced-keys/`. That took about 650 lines and 30 tests, and
the README still listed seven faults. With every coordinator lost, a thief with the old key could connect before its owner.

| Option | Outcome |
| --- | --- |
| A fourth history | Each one can be lost or outdated together with the cluster, and a missing record looks like no change |
| Members prove their rotation | A thief can sign a rotation from the same old key, so the cluster cannot order the two |
| Accept keys if the operator confirms that none has changed | The operator does not see the members' own rotations |
| **Accept no key and no invitation** | Chosen. It needs no record, and it is 5 lines in the state machine |

**Cost.** Every firm joins again after a restore, which follows only the loss of most coordinators' disks. The operator needs one command,
`member invite --unjoined`. Revocations, suspensions and settings since the backup are lost, but nobody has access until the operator
sends an invitation. A first idea, `member list --csv` followed by `--reinvite --csv`, does not round-trip a name such as `=x`, which
the CSV writer escapes, and would also replace working keys if it were repeated.

The restore has a new route, so that a coordinator of 0.5.0 refuses it instead of keeping the keys.
