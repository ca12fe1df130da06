# A restart missed a new file in a stopped run's excluded directory

- **Found by** the developers, as a known issue.
- **Symptom:** an experiment on a part of the data trained on a copy of that file, until production started or a pattern was added.
- **Cause:** another run's data was read once for each set of patterns.
- **Fix:** if it had an excluded path, each start reads it again.
- **Cost:** such a start lists that data, and waits if its mount hangs.
- **Open:** a running trainer does not notice the file. It would have to list the other run's data, which can be far larger than its own, in each check.
- **Test:** `test_file_added_to_the_excluded_directory_of_a_stopped_run_withholds_its_copy`.
