# The check of the authority prevented a repair by renewal

**Found by** an independent model that checked the fixes of the operator's commands.

**How it showed.** Since the [refusal of a foreign authority](bug-foreign-authority-replaces-credentials.md), `cluster renew` refused the right authority in two cases that it had repaired before.

- One character of `operator/authority.pem` had changed. 19 of 56 such files counted as those of another cluster.
- A foreign authority had already replaced the credentials, which an earlier release allows, and so does a lost `operator/`. The error asked for a copy of `operator/`, which need not exist.

**Cause.** A damaged certificate can still parse. The error assumed that the operator has a correct copy of both directories.

**Fix.** Only a certificate whose own signature is valid counts as foreign. The error names the one file to delete before a renewal, which keeps `operator/revocations.json`.

**Rejected.** Comparing the nodes' directories too would refuse the repetition of a failed `cluster init`, which leaves them behind.

**Tests.** `TestRenewalReplacesADamagedAuthorityFileThatStillParses` and `TestRenewalRepairsCredentialsFromAnotherAuthority`.
