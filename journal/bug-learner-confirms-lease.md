# `cluster revoke` did not count every coordinator that can confirm a lease

**Found by** an independent model that read the lease's code, and then shown on real processes.

**Symptom.** During a replacement among five coordinators, the command succeeded while the old voter and its learner both lacked the revocation.
With the revoked certificate they were three, which is a lease. A coordinator that was added after a revocation also started without it.

**Cause.** The argument in [revocation.md](revocation.md) assumes 2f+1 certificates. A replacement has 2f+2, and so has the revocation of a former coordinator. The command counted only those of `cluster.toml`.

**Fix.** The command takes the members from the cluster, and waits until at most f-1 of them, apart from the subject, may lack the revocation. `replace-coordinator` writes the revocations into the new directory.

**Rejected.** Ignoring a learner's confirmation: a replica that missed the promotion could then form no majority with the new voter, and the old voter would still be uncounted.

**Cost.** During a replacement, or for a former coordinator, the command needs one more running coordinator. The revocation is committed even if it then fails.

**Tests.** `TestRevocationDuringReplacementCountsVoterAndLearner` and `TestNewCoordinatorStartsWithTheRevocations`; both fail without the fix.
