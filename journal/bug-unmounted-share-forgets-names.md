# A start on an unmounted share forgot the names of excluded files

**Found by** an independent model that tested the member's programs, by reading the code.

**How it showed.** An excluded file that was moved and saved was read, if a scan of the empty mount point lay between the two scans of the share.

**Cause.** Each scan replaced the stored names by those that it had seen.

**Fix.** A scan that finds no file to read only adds names.

**Test.** `test_start_on_an_unmounted_share_keeps_the_names_of_covered_files`.
