# The copy of an excluded `a.jsonl.bak` was trained on

- **Found by** an independent model that checked the fixes of the readers.
- **Shown:** as `a.jsonl` in another directory.
- **Cause:** only documents have a checksum.
- **Fix:** an excluded backup is also read under its original suffix, which finds edited copies too. A checksum of each table was rejected, because it would read all JSON Lines twice.
- **Test:** `test_excluded_backup_of_a_table_withholds_its_records`.
- **Open:** tables in a ZIP file with a password, and backups inside an archive.
