# A term with JSON escapes was not redacted inside other text

- **Found by** an independent model that tested the new readers.
- **Shown:** a listed name was trained on in a Markdown fence.
- **Cause:** escapes were decoded only if the whole field was JSON.
- **Fix:** terms are also found in a decoded copy of any text, and their spans are mapped back.
- **Test:** `test_term_is_redacted_in_escaped_json_anywhere_in_a_text`.
