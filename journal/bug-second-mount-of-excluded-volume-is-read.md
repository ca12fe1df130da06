# A second mount of an excluded volume was read

**Found by** an independent model that checked the [rule for snapshots](bug-excluded-snapshot-covers-the-share.md) before its release.

**How it showed.** With `--exclude .private`, where `.private` was a Btrfs subvolume, its files were read through a bind mount at `Mount`.

**Cause.** Any other device with a skipped name counted as a snapshot, which spares the uncovered entries with its identities.

**Fix.** It spares nothing if an uncovered entry is on the same device, because a snapshot has a device of its own.

**Limit.** Two mounts of one file server can have different devices. If the excluded one has a skipped name, the other needs its own pattern.

**Test.** `test_second_mount_of_a_covered_volume_with_a_skipped_name_is_not_read`.
