# Two refusals gave a remedy that did not end them

**Found by** an independent model that checked the [fix of the exclusions](bug-exclusions-fail-open.md).

**How it showed.** After an excluded directory was deleted, a copy of one of its files stopped the scan, and so did the advised "copy with a new name".
After an upgrade, a stored pattern whose directory was gone stopped the trainer even without the `--exclude` flag that the error told the firm to remove.

**Cause.** Explorer, Finder and `cp -p` keep the modification time, by which the copy is recognized. The second error did not name `exclusions.txt`.

**Fix.** The errors name the modification time and the file.

**Test.** `test_remedy_for_a_copy_with_the_original_time_ends_the_refusal`, `test_line_of_an_earlier_release_whose_directory_was_deleted_names_its_file`.
