# A field that is an object escaped its exclusion

- **Found by** an independent model that tested the member's programs.
- **Shown:** `client=*Acme*` missed `{"client": {"name": "Acme"}}`.
- **Cause:** a nested value had only its innermost key.
- **Fix:** it matches under each run of its keys.
- **Test:** `test_pattern_withholds_the_same_records_in_every_format`.
