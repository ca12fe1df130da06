# A record of over 256 MiB was not refused

- **Found by** an independent model that tested the reading of contracts.
- **Shown:** JSON and Parquet accepted 270 MiB, and the scan took 7 GB.
- **Cause:** the JSON buffer doubled past the limit, and Parquet had none.
- **Fix:** the buffer ends at the limit, and every record's length is checked.
- **Test:** `test_oversized_record_is_refused`.
