# A repeated pending update did not restore lost copies

- **Found by** an independent model that read the [previous fix](bug-pending-update-replayed-without-body.md).
- **Shown:** after most stores had lost a pending update, its repetition was awaited without being stored.
- **Cause:** the log's list of stores was taken as proof of their files.
- **Fix:** the store asks the named ones with `HEAD`, and skips the body only if a majority has an intact file. A minority is refilled by the leader's assignment.
- **Test:** `TestRepeatedPendingUpdateIsCopiedAgainOnlyIfNoMajorityHasIt`.
