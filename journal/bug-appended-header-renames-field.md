# An exclusion missed the rows below an appended header

- **Found by** an independent model that tested the readers' second fixes.
- **Shown:** `client=Acme` did not match below a second header with "Client Name".
- **Cause:** that header replaced the first one's names.
- **Fix:** a name that it lacks also matches each of its new columns.
- **Test:** `test_appended_table_can_have_other_names`.
