# An edited copy of an excluded file was read after a move

**Found by** an independent model that tested the member's programs.

**How it showed.** Without birth times, a reported copy was edited and its directory was renamed. The next start trained on it.

**Cause.** Only the path and the permanent identity of a copy were recorded, and its traits no longer equaled those of the covered file.

**Fix.** The traits of a copy are recorded with its identities, except those that another file already has. A file with one of them is a copy too.
Its name is recorded like a covered file's, so a move together with a save stops the scan. A copy no longer counts as an original.

**Rejected.** Adding its traits to those of the covered files. A copy that stays in place would then either stop every scan, or disguise the move of a covered
directory to another file system.

**Cost.** Up to 24 bytes for each version of a copy. If an edited copy is backed up into a covered directory and that backup disappears, the scan stops, as for an unedited one.

**Limit.** As for a covered file, a move and a save between two scans are not recognized if another file has the name, which includes the file that was copied.

**Tests.** `test_edited_copy_is_left_out_and_reported_at_another_path`, the two tests after it, and the seeded test in `python/tests/test_share_outages.py`.
