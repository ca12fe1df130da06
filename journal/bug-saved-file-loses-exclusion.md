# A save ended the exclusion of a moved file

**Found by** an independent model that checked the [fix of the exclusions](bug-exclusions-fail-open.md).

**How it showed.** A file was moved out of an excluded directory and then saved as Word saves, by renaming a new file over it. The next scan read it.
So it did after `Snapshots` was moved out of an excluded directory.

**Cause.** Only the inode covered a moved file, and the save changed the inode, the size and the time. A directory that the walk skips by its name
lost the exclusions of its parent, so its inode was not recorded.

**Fix.** A scan also records the real path of all that is covered. For a move and a save between the same two scans, it keeps the names of the covered
files until the next scan of that `--data`, and stops if one has left them and appears elsewhere for the first time. A skipped directory keeps its parent's exclusions.

**Rejected.** Keeping names for good: after an excluded directory is deleted, every later `NDA.docx` would stop the trainer.

**Cost.** An unrelated file at a path that was once covered is excluded, and reported. A name that vanishes and appears between two scans can stop one.

**Limit.** A file that is renamed and saved between two scans, or whose name another file has, is not recognized without reading withheld text.
Nor is a single file that is moved out of a skipped directory, which is not entered because it can be a snapshot of the whole share.

**Test.** `test_covered_file_stays_excluded_when_a_save_replaces_its_inode` and the three tests after it in `python/tests/test_exclusions.py`.
