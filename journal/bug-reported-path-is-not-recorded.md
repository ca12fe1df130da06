# A file that a scan had reported as excluded was read after a save

**Found by** an independent model that tested the member's programs.

| A moved file was reported, replaced by a save and read, if | Cause | Fix |
| --- | --- | --- |
| It moved during a scan | Only the first walk recorded paths. | The second walk records the covered files and copies that it reports, and stores them at its end. |
| The real path of `--data` changed | All recorded paths were absolute. | It also records their paths below `--data`. |

Without birth times, the second walk also requires a trait, because an unrelated save can reuse a covered inode.

**Rejected** without an attempt: a lookup below each earlier root, which grows with each nightly export, and the relative paths of all covered files,
with which one scan of an excluded subdirectory would exclude files of its parent.

**Cost.** An unrelated file at such a path below another `--data` is excluded, and reported. A scan with a new path writes `covered-files.sqlite` twice.

**Limit.** A move, a save and a new root between the same two scans [still revealed the file](bug-new-root-forgets-names.md).

**Tests.** `test_file_that_moves_during_a_scan_stays_excluded_after_a_save` and `test_saved_file_stays_excluded_below_another_real_path_of_the_root`.
