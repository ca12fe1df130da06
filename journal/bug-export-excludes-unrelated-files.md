# Each refresh of an export excluded more unrelated contracts

**Found by** an independent model that checked the fixes of exclusions. No release has this bug.

**How it showed.** After three exports by `tar`, 1,367 of 1,500 contracts were read.

**Cause.** Each excluded file counted as edited, and each other file with its size and second as its copy.

**Fix.** A new size and time identify no copy if that time is a whole second, or if an unrelated file has it too, as all files of one clock tick do.

**Cost.** Such a copy of an edit that no scan has seen is recognized only by its name and size.

**Failed attempt.** Without the condition on whole seconds, the renamed copy was left out, but so was the unrelated file of the first test below.
A copy over a used file and an edit of that file with the same size in the same second leave the same metadata.

**Tests.** `test_unrelated_file_with_the_size_and_time_of_an_exported_one_is_read`. `test_copy_of_an_edited_file_with_a_time_in_whole_seconds_is_not_read` is expected to fail with another name.
