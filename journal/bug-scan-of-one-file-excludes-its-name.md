# A scan of one excluded file excluded another with its name

**Found by** an independent model that checked the fixes of exclusions. No release has this bug.

**How it showed.** After `--scan-only --data contracts/Litigation/case.txt`, `contracts/case.txt` was excluded.

**Cause.** The file counted as moved, so its [path below `--data`](bug-reported-path-is-not-recorded.md) was recorded.

**Fix.** An exclusion that covers the root records no such path.

**Test.** `test_scan_of_one_covered_file_does_not_exclude_its_name_below_another_root`.
