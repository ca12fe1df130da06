# Copies of an excluded file were trained on when LibreOffice failed

- **Found by** an independent model that read the scans.
- **Symptom:** at most a warning.
- **Cause:** LibreOffice exits with 0 and without output for its own failures as for a damaged file. With 400 kB free in a tmpfs, it even reported success, and wrote 3.5 kB instead of 94 kB.
- **Fix:** after a failure, an intact document is converted, and then the file again. If the intact one fails too, or TMPDIR lacks 8 MiB plus 20 times the file's size (at most 256 MiB), the problem is temporary, so an excluded file stops the scan.
- **Wrong guess:** that a full TMPDIR gives no output, so that the intact document alone would reveal it.
- **Cost:** two more conversions for a damaged or encrypted file.
- **Open:** an intact file on which LibreOffice always fails counts as damaged. Stopping at each of those would also stop at each excluded file with a password. The required space is an estimate.
- **Test:** the five tests with `libreoffice` in their names in `test_unread_exclusions.py`.
