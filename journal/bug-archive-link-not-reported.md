# A link in a ZIP file was neither used nor reported

- **Found by** an independent model that tested the member's programs.
- **Shown:** `data-problems.log` lacked the member.
- **Cause:** the listing of an archive dropped links together with metadata.
- **Fix:** a link is reported as skipped.
- **Test:** `test_link_in_an_archive_is_reported`.
