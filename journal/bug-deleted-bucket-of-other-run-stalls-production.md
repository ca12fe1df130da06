# The S3 listing of another run's data stalled a trainer, and hid deletions

- **Found by** an independent model that tested a member, before the release. The developers found the second symptom while they fixed the first.
- **Symptom:** after an ended experiment's bucket was deleted, a new pattern made production wait for it without end. An experiment on a part of production's prefix did not notice that an object was deleted.
- **Cause:** the process kept the listing of the other run's root. A root that was listed before is awaited, and an object exists if any listing has it.
- **Fix:** a scan forgets those listings once it has read their excluded files.
- **Test:** `test_new_pattern_does_not_wait_for_the_deleted_bucket_of_another_run`, `test_deleted_object_is_withdrawn_although_the_data_of_another_run_had_it`.
