# A table that was being written ended the trainer

- **Found by** an independent model that tested the fixes of the exclusions, before the release.
- **Symptom:** an export into `--data` ended a running trainer with "it has changed while it was read", once a pattern had matched a field, or inside an excluded directory.
- **Cause:** the reading for exclusions computed the table's approval, which fails for a changing file, and every such failure now stops the trainer.
- **Fix:** that reading computes no approval. It withholds the rows that it has seen, and reads the next version later.
- **Test:** `test_table_that_grows_while_it_is_read_withholds_its_rows_and_stops_no_scan`.
