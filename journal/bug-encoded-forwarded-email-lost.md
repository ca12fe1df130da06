# An attached email in base64 was not read

- **Found by** an independent model that tried other projects' public bug reports.
- **Shown:** it had "no email headers".
- **Cause:** Python parses a `message/*` part before any transfer decoding.
- **Fix:** the part stays opaque, and its original bytes are decoded.
- **Test:** `test_attached_email_is_read_in_any_transfer_encoding`.
