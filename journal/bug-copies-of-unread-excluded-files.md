# Copies of excluded files without known text were trained on

- **Found by** an independent model that read the scans.
- **Shown:** the documents of an excluded ZIP file with a password or beyond a limit, and `a.docx` beside an excluded `a.docx.bak`.
- **Cause:** an unread file has no fingerprints, and only caused a warning.
- **Fix:** an intact file beyond a limit stops the scan, like one without permission. For the others, the size and CRC-32 are stored under the key, and compared with each document's. A ZIP file lists both without its password, except with AES version 2.
- **Test:** `test_identical_copy_of_an_excluded_file_without_text_is_withheld`, `test_intact_excluded_file_beyond_a_limit_stops_each_scan_until_it_is_skipped`.
- **Cost:** excluded files of unsupported formats, up to 256 MiB, are read once. The corpus has one more row per document.
- **Wrong guess:** a digest finds the copies of a scan or a damaged file. An identical copy with its suffix yields no text either, so it was never trained on.
- **Open:** an OCR result or an export shares no bytes with the excluded file, and tables have no checksum (`test_export_of_an_excluded_encrypted_file_is_withheld`).
