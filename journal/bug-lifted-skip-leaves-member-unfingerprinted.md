# A lifted skip left an archive's member without fingerprints

- **Found by** an independent model that tested the data connectors.
- **Shown:** after `skip: drafts` was lifted, a copy of `Acme/drafts/spa.txt` of an archive was trained on.
- **Cause:** the archive counted as read, whatever had been skipped in it.
- **Fix:** a reading stores its exclusions and skips, and a container's version includes its path.
- **Test:** `test_archive_is_read_again_once_a_pattern_can_match_another_member`.
