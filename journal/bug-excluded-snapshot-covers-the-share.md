# An excluded snapshot excluded the whole share

**Found by** an independent model that checked the fixes to exclusions.

**How it showed.** On Btrfs, `--exclude '.*'` with a snapshot in `.snapshots`, or `--exclude Backup` with one in `Backup/.snapshots`, left no contract
to train on. Release 0.4.0 read them.

**Cause.** A file's identity is its inode and birth time, and a snapshot has the same ones. The device is no part of it, because it changes with a mount.

**Fix.** Another device in a directory with a skipped name may be a snapshot. Its identities are recorded only if no uncovered file or directory has them.

**Limit.** A snapshot below an ordinary name cannot be told from a second mount of the same files, and still covers them, with a report. ZFS and
file servers were not available.

**Test.** `test_covered_snapshot_does_not_cover_the_current_files`.
