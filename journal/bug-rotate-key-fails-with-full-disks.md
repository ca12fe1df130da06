# The signing key cannot be replaced while most disks are full (open)

- **Found by** an independent model that tested the operator's tools.
- **Shown:** `cluster rotate-key` and the revocation of a coordinator ended with `no space left on device`. They work once there is space.
- **Cause:** a majority must store the new key in a new file, and only the log has a reserve. The key cannot go into the log, which backups and learners copy.
- **Not attempted:** a spare file that is overwritten and renamed would add a file to the stored layout, and would not help on a copy-on-write file system.
- **Test:** `TestKeyRotatesWhileTheDisksAreFull`, expected to fail.
