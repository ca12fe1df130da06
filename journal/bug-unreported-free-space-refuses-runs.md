# A file system that states no size refused every run

- **Found by** an independent model that tested the servers' fixes.
- **Shown:** on a tmpfs with `size=0`, `run create` failed with "no space left on device for 166 bytes".
- **Cause:** `HasFreeSpace` took 0 blocks, or a failed `statfs`, for a full disk. That was a hint until `CheckFreeSpace` made it a refusal.
- **Fix:** without a stated size, the write itself decides, as on other systems than Linux.
- **Test:** `TestOnlyAFileSystemThatStatesItsSizeRefusesAWriteInAdvance`.
