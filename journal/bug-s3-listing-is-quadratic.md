# A listing of many S3 prefixes took quadratic time

- **Found by** an independent model that tested large collections.
- **Shown:** 40,000 prefixes took up to 61 CPU seconds, and flat keys 6.
- **Cause:** `S3FileSystem.find` searches a list of siblings for each prefix.
- **Fix:** the trainer pages through ListObjectsV2 itself, and a submission lists only single keys.
- **Test:** `test_large_collection_withdraws_an_object_without_a_listing_of_its_prefix`; the time itself has no test.
