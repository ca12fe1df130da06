# A base64 body lost all after a padded block and an empty line

- **Found by** an independent model that tested the readers.
- **Shown:** without a report.
- **Cause:** that was taken for a mailing list's footer.
- **Fix:** a paragraph of whole base64 groups continues the body.
- **Test:** `test_irregular_part_has_its_text`.
