# One member's abandoned uploads filled every disk

- **Found by** an independent model that tested the stores.
- **Shown:** a member disconnected after the last byte of 150 different updates. Each was fsynced and never proposed, so the next was no replay.
- **Cause:** a store kept any number of files for the unpublished round.
- **Fix:** a store takes [three updates](payload-references.md) per member and round, and deletes the unsaved ones after the publication.
- **Test:** `TestStoreKeepsExactlyTheNeededFilesUnderRandomRoundsUploadsReadErrorsAndRestarts`.
