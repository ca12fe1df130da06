# An excluded link that could not be resolved did not stop the trainer

- **Found by** an independent model that tested the fixes of the exclusions.
- **Symptom:** a parent of the link's target was inaccessible. Copies of the target's files were trained on, without a warning.
- **Cause:** the error skipped the match, and the unresolved link then looked like one to a parent directory.
- **Fix:** the link's own path is matched, and only a resolved link can lead to a parent.
- **Test:** `test_excluded_link_that_cannot_be_resolved_stops_the_scan_until_it_is_skipped`.
