# A member could fetch a preview from a cache before its version committed

- **Found by** a model that read the caches' design.
- **Cause:** the leader announces the blob early, so that the caches fill, and their index listed its digest.
- **Fix:** the index lists only blobs that a member has requested by their digest, which nobody can guess.
- **Test:** `TestIndexOmitsABlobThatWasOnlyAnnounced`.
