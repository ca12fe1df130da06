# A read error made a store delete a saved update

- **Found by** an independent model that tested the stores.
- **Shown:** with one injected `EIO` at start-up, every replica unlinked the intact file, and the round was never published.
- **Cause:** an unreadable header gave the zero run, and files of unknown runs were deleted. The same rule let a sole coordinator without its disk empty its stores.
- **Fix:** a file stays until its header is read or an assignment names it, and a run that the leader does not know keeps its files. See [payload-references.md](payload-references.md).
- **Test:** `TestStoreKeepsExactlyTheNeededFilesUnderRandomRoundsUploadsReadErrorsAndRestarts`.
