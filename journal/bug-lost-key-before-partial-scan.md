# A partial scan with a new key deleted all fingerprints

- **Found by** an independent model that read the scans.
- **Shown:** after the loss of `covered-files.key` and one edit in a large collection, a new pattern withheld no copy.
- **Cause:** the scan invalidated all files, but read only the changed one.
- **Fix:** with another key, a scan is complete.
- **Test:** `test_partial_scan_after_the_loss_of_the_key_keeps_the_fingerprints_of_all_files`.
