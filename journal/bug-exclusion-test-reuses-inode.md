# A test of the exclusions failed when a new file reused an inode

**Found by** a run of CI on another machine.

**How it showed.** `test_name_of_a_covered_file_alone_does_not_stop_a_scan[no birth times]` failed once: the scan stopped at a new `b.txt` after the
excluded `b.txt` had been deleted. It did not repeat in three runs, and repeated at once when files were created until one had the freed inode.

**Cause.** The test was wrong. Without birth times, a file with the name and the inode of a covered one cannot be told from that file, moved and
edited, so the scan must stop. Whether ext4 hands the freed inode to the next file depends on the block groups of the two directories and on other
processes.

**Fix.** The test keeps the old inode allocated through a hard link outside `--data`, so it checks the name alone, as it says. Its assertions are
unchanged.

**Test.** `test_name_and_inode_of_a_covered_file_stop_a_scan_without_birth_times` covers the other outcome, deterministically.
