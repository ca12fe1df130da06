# A failed download of an excluded object counted as damage

- **Found by** an independent model that tested a member.
- **Shown:** after a timeout or a status of 400, its copy was trained on, with a warning.
- **Cause:** temporary errors were listed by type. A timeout has no errno, s3fs maps refusals to `EINVAL`, and `zipfile` turns a failed read into `BadZipFile`.
- **Fix:** each failed request but that for a missing key is `EIO`, also as the context of a parser's error.
- **Test:** `test_failed_download_of_an_excluded_object_stops_the_scan`.
