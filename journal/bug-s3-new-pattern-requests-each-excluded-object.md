# On S3, a new pattern sent a request for each excluded object

- **Found by** an independent model that tested the corpus's changes.
- **Shown:** an earlier pattern covered 3,000 objects by name, and a new one caused 3,000 listing requests for them.
- **Cause:** the scan for a new pattern visited the covered files of all patterns, and a partial scan sent one request for each path.
- **Fix:** it omits the files that are already recorded as excluded, and a scan of over 1,000 objects lists the roots instead.
- **Cost:** a pattern that newly covers over 1,000 objects causes a second listing of the roots.
- **Test:** `test_new_pattern_sends_no_request_for_each_excluded_object`.
