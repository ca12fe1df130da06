# Copies of excluded files that a scan could not reach were trained on

- **Found by** an independent model that read the scans.
- **Shown:** with an excluded link to a share that was not mounted, and with an excluded S3 key that has `//`.
- **Cause:** a broken link only caused a warning, and such a key was never matched.
- **Fix:** both stop the scan. A link whose target was read before does not, nor does a broken link further inside an excluded directory.
- **Test:** `test_excluded_link_stops_the_scan_until_its_target_has_been_read`, `test_excluded_key_that_is_no_path_stops_the_scan_until_it_is_skipped`.
