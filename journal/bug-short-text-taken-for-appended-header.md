# A heading replaced the header

- **Found by** an independent model that tested the readers' second fixes.
- **Shown:** below the row `15,User Content` of a file of pandas, nothing was read.
- **Cause:** the row had most of the header's names, of which there was one.
- **Fix:** most of the row's names must be the header's too.
- **Test:** `test_heading_is_no_appended_header`.
