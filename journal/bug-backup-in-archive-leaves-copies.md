# Copies of an excluded backup inside an archive are trained on (open)

- **Found by** an independent model that checked the known issues. The same holds for a text in an unsupported encoding. The trainer warns of both.
- **Cause:** only a file outside an archive is read under its original name. No fix was tried.
- **Test:** `test_copy_of_a_record_in_an_excluded_backup_inside_an_archive_is_withheld`, an expected failure.
