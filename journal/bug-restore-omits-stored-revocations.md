# A restore ignored the revocations that only the cluster directory had

**Found by** an independent model that tested the operator's commands.

**How it showed.** After a backup, an aggregator was removed and the operator's key revoked. All coordinators' machines were lost, and `cluster renew` created their directories again.
After the restore, the removed aggregator was in use, and the revoked key read the state. The documented remedy, `cluster revoke aggregator-2`, refused the name.

**Cause.** Only a coordinator's own `revocations.json` returned to the state. That of `operator/` applied only to the operator's connections.

**Fix.** `cluster restore` commits the cluster directory's revocations before it uploads the backup. `cluster renew` also writes them to the coordinators' directories.

**Test.** `TestRestoreRepeatsTheRevocationsThatOnlyTheOperatorHas`.
`TestRenewalWithDamagedRevocationsReplacesNoCertificate` covers a regression that a review found: `renew` read the revocations only after it had replaced the certificates.
