# A directory without search permission, a full disk or a damaged corpus ended a scan without a remedy

**Found by** an independent model that tested the document readers.

**How it showed.** One directory of mode 644 aborted every scan. A disk that filled during the grouping gave SIGBUS. A damaged `corpus.sqlite` gave a
traceback. A directory named like a lock file, such as `J.Lock`, was skipped without a report.

**Cause.** The checks of a path ran outside any handler. The index was a mapping of a sparse file. The names of metadata applied to files and directories alike.

**Fix.** An error for a path is reported as that path's problem. The index is allocated before it is mapped. The damage is reported with its remedy.
Files and directories have separate lists of names.

**Test.** `test_directory_that_cannot_be_searched_is_reported`, `test_full_disk_during_the_grouping_is_reported`,
`test_damage_after_the_header_names_the_fix`, `test_directory_named_like_a_lock_file_is_read`.
