# The scan of one large table did not resume

- **Found by** an independent model that tested the data connectors.
- **Shown:** 0 of 50,000 records were kept after an interruption.
- **Cause:** the scan committed only between files, and converted a table's rows on one core.
- **Fix:** it commits the number of added rows or members, and sends batches of rows to the readers. A resumed scan parses the earlier rows again, and with `--pseudonymize names` a table stays on one core.
- **Test:** `test_resumed_scan.py`.
