# An excluded snapshot excluded the whole share

**Found by** an independent model that checked the fixes to exclusions.

**How it showed.** On Btrfs, `--exclude '.*'` with a snapshot in `.snapshots`, or `--exclude Backup` with one in `Backup/.snapshots`, left no contract
to train on. Release 0.4.0 read them.

**Cause.** A file's identity is its inode and birth time, and a snapshot has the same ones. The device is no part of it, because it changes with a mount.

**Fix.** Another device may be a snapshot if it is in a directory with a skipped name, or has the identity of `--data` or one of its parents. Its identities are recorded only if no uncovered file or directory has them.
That includes the target of a link within the snapshot.

**Limit.** A snapshot of a subdirectory below an ordinary name still covers the current files, with a report. Its metadata is also that of an excluded
subvolume whose snapshot is not excluded, so sparing the other side could read excluded files. ZFS and file servers were not available.

**Tests.** `test_covered_snapshot_does_not_cover_the_current_files`, `test_link_within_a_covered_snapshot_does_not_cover_the_current_target` and
`test_snapshot_with_an_ordinary_name_does_not_cover_the_current_files`, whose case of a
subdirectory is expected to fail.
