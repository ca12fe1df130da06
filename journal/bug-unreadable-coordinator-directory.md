# A coordinator's directory of another user stopped every operator command

**Found by** an independent model that reviewed the fix for [revocations across a restore](bug-revocations-lost-in-restore.md). No release has the bug.

**Symptom.** With `cluster/coordinator-1` owned by the service's user, `status` and `cluster wait` failed with `permission denied`. They worked in 0.4.0.

**Cause.** Every command now reads `revocations.json` from the coordinators' directories, where 0.4.0 stored it.

**Fix.** A directory that the user may not read is skipped. The operator's own file is still required to be readable, and `cluster wait` fills it.

**Cost.** `cluster wait` warns that it cannot update such a directory.

**Test.** `TestOpenDirectoryToleratesCoordinatorDirectoryOfAnotherUser`.
