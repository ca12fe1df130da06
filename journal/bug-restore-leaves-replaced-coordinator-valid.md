# A restore did not revoke a coordinator whose replacement was incomplete

- **Found by** an independent model that tested the operator's tools.
- **Shown:** the lost coordinator's certificate could read the updates of the restored cluster.
- **Cause:** only the end of a replacement revoked the old coordinator, and the new cluster had never listed it.
- **Fix:** a restore revokes every earlier id of the cluster file's replicas that is no member.
- **Test:** `TestRestoreRevokesACoordinatorWhoseReplacementWasIncomplete`.
