# A table that could not be read kept its excluded rows

- **Found by** an independent model that tested the data connectors.
- **Shown:** an S3 object failed while `client=Acme` was added. Its rows stayed in training, without a report.
- **Cause:** a field exclusion reached an unchanged file only through fingerprints, and the failure to compute them was dropped.
- **Fix:** the scan reads each file again whose reading for excluded text was incomplete, so the file is either filtered or reported as unreadable.
- **Test:** `test_table_that_cannot_be_read_for_a_new_pattern_loses_its_rows_until_it_is_read`.
