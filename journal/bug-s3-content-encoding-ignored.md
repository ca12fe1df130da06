# An object with Content-Encoding: gzip was refused

- **Found by** an independent model that tried other projects' public bug reports.
- **Shown:** the advice was to save it as UTF-8.
- **Cause:** only a suffix chose decompression.
- **Fix:** the signature of gzip or xz does, within the size limit.
- **Test:** `test_compressed_content_is_read_under_its_plain_name`.
