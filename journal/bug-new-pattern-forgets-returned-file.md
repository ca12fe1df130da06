# A missing file that returned around a scan was not read again

- **Found by** an independent model that tested the corpus's changes.
- **Shown:** with 2,100 files, a directory was moved out, and moved back as a pattern was added. None of its 100 files was used 40 s later, and the log called them missing.
- **Cause:** the scan for a new pattern omitted the returned files. After any scan, the monitor stopped looking for each missing file that existed, also if that scan had not visited it or it had returned meanwhile.
- **Fix:** each scan includes the missing files that exist at its start, and the monitor stops looking only for files that the scan has looked for.
- **Test:** `test_missing_file_that_returns_around_a_scan_with_another_cause_is_read`.
