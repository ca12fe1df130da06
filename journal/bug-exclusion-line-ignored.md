# A line of `exclusions.txt` that matched nothing was ignored

**Found by** an independent model that tested the document readers.

**How it showed.** A contract stayed in the corpus if its line had a byte order mark, a trailing space or a typing error.

**Cause.** Lines were not trimmed, and every stored line was exempt from the check that a pattern matches, because its files may have been deleted.

**Fix.** Lines are trimmed. The scan [records](bug-exclusions-fail-open.md) whether a line has ever matched, and stops otherwise.

**Cost.** After the upgrade, a line whose files were deleted earlier stops the trainer until it is removed.

**Test.** `test_lines_as_editors_save_them`, `test_mistyped_line_stops_the_scan_until_it_is_corrected`.
