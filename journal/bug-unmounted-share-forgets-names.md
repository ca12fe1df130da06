# A start on an unmounted share forgot the names of excluded files

**Found by** an independent model that tested the member's programs, by reading the code.

**How it showed.** An excluded file that was moved and saved was read, if a scan of the empty mount point lay between the two scans of the share.

**Cause.** Each scan replaced the stored names by those that it had seen.

**Fix.** A scan that finds no file to read only adds names.

**Limit.** If the scan reads other files, an unmounted share looks like a deleted directory. Keeping those names too would let any later file with a
common name stop the trainer, which `test_name_of_a_covered_file_alone_does_not_stop_a_scan` forbids.

**Tests.** `test_start_on_an_unmounted_share_keeps_the_names_of_covered_files`. `test_start_with_one_of_two_shares_unmounted_keeps_the_names_of_covered_files` is expected to fail.
