# Updates left the residual after a withdrawal

- **Found by** an independent model that tested large collections.
- **Shown:** 12 updates were saved after a contract was deleted from a share.
- **Cause:** only a delta was preceded by a check.
- **Fix:** each check allows one update from the residual, and [passes beside training](checks-of-large-collections.md) start a barrier at once. In a large collection, a file that was not trained on recently still takes a pass to notice.
- **Test:** `TestEachCheckOfTheContractsAllowsOneUpdateFromTheResidual`, and `test_large_collections.py`.
