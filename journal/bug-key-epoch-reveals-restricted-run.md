# A key rotation showed every member the runs with `--members`

- **Found by** an independent model that tested the operator's tools.
- **Shown:** an outsider's evidence had the run's id, its version and that manifest's digest.
- **Cause:** the signed epoch lists every run's last manifest, and every member needs the whole epoch to verify it.
- **Fix:** such a run's entry is masked with a hash of its random id and the previous key. It keeps its three fields, so the operator's command and the stored formats are unchanged.
- **Cost:** members and auditors of 0.6.0 do not find a masked entry, and reject that run's earlier manifests after a rotation. The number of entries still shows.
- **Test:** `TestKeyEpochShowsARestrictedRunOnlyToThoseWhoKnowItsID`.
