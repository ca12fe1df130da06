# A hard link to an excluded file was read after a save

**Found by** an independent model that ran the tests of exclusions on ext4 with 128-byte inodes, which has no birth times.

**How it showed.** A scan left out the link. After a save had replaced its inode, the next scan read it.

**Cause.** The link's path was recorded only if the walk already knew its identity. Without birth times, identities are not stored between scans, so that
depended on the order of the walk.

**Fix.** After the walk, the path of each entry whose identity a later route has covered is recorded.

**Test.** `test_covered_file_stays_excluded_when_a_save_replaces_its_inode`, now also without birth times.
An independent reader found the change stricter: the old cases and all assertions remain.
