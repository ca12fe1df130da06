# Empty rounds filled the disks

- **Found by** an independent model that tested the stores.
- **Shown:** 161 payloads stayed where 12 were retained. Once the disks were full, no round could save an update, so none expired.
- **Cause:** stores deleted by a range of rounds, which only nonempty rounds advance. The state also kept two entries for every empty round.
- **Fix:** the leader [lists the digests](payload-references.md) of each published round, and stores delete the others. Retention counts the empty rounds beyond 4,096.
- **Test:** `TestStoreKeepsExactlyTheNeededFilesUnderRandomRoundsUploadsReadErrorsAndRestarts`, `TestEmptyRoundsDoNotGrowTheRetainedEntriesWithoutBound`.
