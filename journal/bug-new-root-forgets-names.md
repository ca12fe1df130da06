# A new real path of `--data` revealed a moved and saved file

**Found by** the developer of the fix for [reported paths](bug-reported-path-is-not-recorded.md), as its limit.

**How it showed.** An excluded file was moved out and saved, and the next scan had another mount point or export. It read the file instead of stopping.

**Cause.** The hash of a name includes the root, so that an unrelated directory with such a name does not stop a scan.

**Fix.** A scan also compares the names under the [root of the last scan](bug-narrower-scan-hides-edit.md). It stops only if the pattern covers something below the new root,
the name is no longer covered, and the file was modified after that scan. A narrower root is exempt, because it cannot tell which names have left.

**Cost.** One more hash per file in the first scan of a root. A coincidence of names can now stop that scan too.

**Tests.** `test_moved_and_saved_file_stops_a_scan_below_another_real_path_of_the_root` and the two tests after it.
