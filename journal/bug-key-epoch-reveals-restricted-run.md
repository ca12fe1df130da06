# A key rotation showed every member the runs with `--members`

- **Found by** an independent model that tested the operator's tools.
- **Shown:** an outsider's evidence had the run's id, its version and that manifest's digest.
- **Cause:** the signed epoch lists every run's last manifest, and every member needs the whole epoch to verify it.
- **Fix:** such a run's entry is masked with a hash of its random id and the previous key. It keeps its three fields, so the operator's command and the stored formats are unchanged.
- **A fault of the first version,** which another model found: agents of 0.6.0 do not find a masked entry, so after a rotation they refused their run's earlier versions and got no result. Only runs created since the upgrade are masked now.
- **Cost:** members and auditors must upgrade before such a run. The number of entries still shows.
- **Tests:** `TestKeyEpochShowsARestrictedRunOnlyToThoseWhoKnowItsID`, `TestRestrictedRunOfAnEarlierReleaseIsNotMasked`.
