# Each new link cancelled the upload

**Found by** an independent model that checked the fixes of exclusions. No release has this bug.

**How it showed.** With an exclusion, an upload of 4 s and a new link every 2 s, no update was saved in 60 s instead of seven. Links outside `--data` had that effect through an excluded link to a parent.

**Cause.** The check for [new links](bug-new-link-is-not-noticed.md) walked without the exclusions, and started a hold at any link.

**Fix.** It walks with the exclusions. It causes a scan only if a file that they cover through a new link has the device and inode of a used file.

**Cost.** Each check loads `covered-files.sqlite`. Its walk of 10,000 local files without links takes 0.02 s of CPU instead of 0.05 to 0.08 s (three alternating runs).

**Test.** `test_only_an_excluded_link_to_a_used_file_causes_a_scan`. It replaces a test that expected a scan at an unrelated link.
Another independent model found that it no longer checked the renewal of the links at a scan, and restored that in `test_link_causes_one_scan_even_if_its_target_stays_in_the_corpus`.
