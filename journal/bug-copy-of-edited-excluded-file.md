# A copy of an edited excluded file was read

**Found by** an independent model that tested the member's programs.

**How it showed.** Two of four files in an excluded directory were edited, and the directory was copied before the next scan. Their copies were trained on, without a report.
Copies of an edited copy had the same bug.

**Cause.** Only the traits of earlier scans identified a copy. Two files with a new trait counted as an original and its excluded backup.

**Fix.** `documents/edited_files.py` collects the new traits of files that an exclusion already had. The other files with such a trait are copies, unless one of them is
older than the covered version, or has the identity or relative path of an earlier original. If there are any, the walk is repeated with those traits known.

| Rejected without an attempt | Why |
| --- | --- |
| Deciding by `name_traits` | An outage of the originals' share adds their names, so the next backup would exclude them. |
| Marking the covered path as a backup | A draft that began as a copy of a template would never be protected. |
| Times alone | A `chmod` or a mirror of the share changes their order. |

**Cost.** Together with the fixes for [reported paths](bug-reported-path-is-not-recorded.md) and [earlier versions](bug-copy-of-earlier-version-stops-trainer.md),
listing 15,000 files and their excluded backup took 2.9 to 3.3 s of CPU instead of 1.8 to 2.0 s in three alternating runs. `covered-files.sqlite` had 1.7 MB instead of 0.7 to 1.3 MB. Its schema is unchanged.

**Limit.** A copy is read if no scan has seen the covered file before, or if it overwrites an earlier original, which includes any used file that had a covered file's name.

**Failed attempts** at those two limits, both undone.

| Attempt | Result |
| --- | --- |
| A new covered file that was written in a known directory is the source of each later file with its size and time | The copy was left out if a clock tick separated the two. But so was a new export that is written to an excluded archive and published by `cp -p`, which ends a trainer without other contracts. The operations are the same: `test_export_that_is_published_from_an_excluded_archive_is_read`. |
| The identity and path of an earlier original spare nothing | The overwriting copy was left out, but 16 cases lost an original. Editing the covered file and copying it over its namesake leaves the same metadata as editing the namesake, backing it up and changing its mode: `test_original_of_an_updated_backup_is_read`. |

**Tests.** `python/tests/test_edited_exclusions.py`. 150 seeded sequences of edits, copies, backups and outages, with and without birth times, revealed nothing and lost no original.
`test_copy_of_a_covered_file_that_no_scan_has_seen_is_not_read` and `test_copy_of_an_edited_file_that_overwrites_a_file_with_its_name_is_not_read` are expected to fail.
