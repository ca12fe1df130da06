# JSON escapes hid an excluded text

- **Found by** an independent model that tested the member.
- **Shown:** a tool's result with a Cyrillic contract as `\uXXXX` sequences was trained on.
- **Cause:** the escaped string was fingerprinted.
- **Fix:** escape sequences are decoded first, at any depth.
- **Test:** `test_excluded_text_is_found_inside_escaped_json`.
