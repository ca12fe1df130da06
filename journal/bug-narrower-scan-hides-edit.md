# A scan of a subdirectory revealed the copy of an edited excluded file

**Found by** an independent model that checked the corrections of the exclusions.

**How it showed.** An excluded file was edited and copied. After `--scan-only --data Litigation/Other`, the next full scan read the copy.

**Cause.** The narrower scan advanced the [time of the last scan](bug-original-with-preserved-time-is-excluded.md), although it could not see the edit.

**Fix.** That time is stored by the real path of `--data`, and a scan ignores those of paths inside its own.

**Cost.** `covered-files.sqlite` has version 2. The first write migrates version 1, whose time is assigned to its last root in sorted order. `86a0f95` cannot open it afterwards.

**Tests.** `test_copy_of_an_edit_is_not_read_after_a_scan_of_a_narrower_root` and `test_database_of_version_1_keeps_its_records`.
