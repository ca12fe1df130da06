# Every first scan failed with SQLite before 3.33

- **Found by:** an independent model that tested the [sides of drafts](bug-draft-from-shared-form-changes-side.md).
- **Symptom:** With SQLite 3.30, a scan of a new or changed contract ended with `near "FROM": syntax error`. 86a0f95 works with that library.
- **Cause:** The side of a new record was set by `UPDATE` with a `FROM` clause. Python usually links the system's SQLite, for which no minimum version is documented.
- **Fix:** A query lists the groups with new records, and each is updated by its key.
- **Test:** `test_scan_uses_no_update_from_clause_which_needs_sqlite_3_33`. The scan was also run with SQLite 3.30.
