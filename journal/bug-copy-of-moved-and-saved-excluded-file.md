# A copy of an excluded file that was moved and saved was read

**Found by** an independent model that checked the fixes of exclusions.

**How it showed.** Between two scans, `Litigation/Open` became `Litigation/Closed`, a save replaced a file in it, and that file was copied to `Sales`. The copy was read without a report.

**Cause.** The exclusion knew neither the inode nor the path, so the covered file looked like a new backup of the copy.

**Fix.** Such a file counts as edited if only the exclusion had its name at the last scan, and its directory has moved or fewer known files have that name than then.
Because the rule for edits has [excluded originals](bug-original-with-preserved-time-is-excluded.md), this one omits each name that an original has had, and spares each file that was born before the covered one.

**Cost.** 8 bytes for each covered file that repeats a name.

**Check.** In 400 seeded histories of edits, rotating backups, exports and outages, half without birth times, no scan lost a contract or stopped earlier than with `86a0f95`.

**Limit.** A renamed copy of a file in a new directory is read. It leaves the same metadata as an export that replaces a dated directory of an excluded archive and is published by a copy.

**Tests.** `test_copy_of_a_covered_file_that_was_moved_and_saved_is_not_read` and the four tests after it, in which that case is expected to fail.
