# Copies and unrecorded files left an exclusion

**Found by** an independent model that checked the fixes to exclusions, partly by reading the code.

| An excluded text was read after | Cause | Fix |
| --- | --- | --- |
| A move out of a recycle bin or snapshot in a covered directory | The walk did not enter skipped directories. | It enters the covered ones, without following their links. Their files do not count as originals that stay in place. |
| A copy | A match of size and name or time counted only if the original was gone. | The copy is left out, reported and remembered. |
| A new name and a save | No recorded trait remained. | The birth time is one, because saves on Windows and macOS keep it. This was only simulated. |
| A move between storing a pattern and the first scan | Only a scan recorded files, after the import of PyTorch and the wait for the agent. | Storing a pattern records them. |
| A move out of a directory that may not be listed | Its files cannot be recorded. | All other files are recorded instead. One that is older than the last scan, unknown to it and moved since is covered. |
| A start on an unmounted share, and a lost line | A pattern that had never matched could be deleted without `lifted:`. | That exception is removed. |
| `lifted: X` edited back to `X`, and an older file restored | The lift was forgotten. | It is counted, and its line is added again. |

**No fix exists** for a file that keeps no metadata. Renaming an excluded file and replacing it by a save leaves the same file system as deleting it and creating
an unrelated one, which must not stop a service. Only a comparison of content could tell some of them apart. That would parse the withheld files, which is what an
exclusion forbids, and would fail where the trainer may not read them. A watch on the directories sees neither other clients of a share nor the time between two starts.

**Cost.** One more walk at the start that adds a pattern, and each scan lists the covered snapshots. An unrelated new file with the name and size of a covered one is
left out. A mistyped line needs `lifted:`. With a denied directory, `covered-files.sqlite` takes 16 bytes per file, and files that are moved in from outside `--data` are left out.

**Test.** `python/tests/test_exclusion_routes.py`. `test_file_that_is_renamed_and_saved_between_two_scans_is_not_read` is expected to fail.
