# An unexcluded snapshot beside an excluded one excluded every file

**Found by** an independent model that checked the [rule for second mounts](bug-second-mount-of-excluded-volume-is-read.md) before its release.

**How it showed.** On Btrfs, with snapshots of `--data` at `.snapshots/1` and `Backup/1`, `--exclude '.*'` left no contract to train on.

**Cause.** The pattern also matches `Backup/1/.snapshots`, whose device has uncovered entries and so counts as a second mount. That decision applied to all devices of the pattern.

**Fix.** It is made for each device. On Btrfs, a second mount of an excluded subvolume beside its snapshot is still not read.

**Test.** `test_uncovered_snapshot_does_not_make_a_covered_one_cover_the_current_files`.
