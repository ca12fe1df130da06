# A pattern with // never matched a field

- **Found by** an independent model that tested the member's programs.
- **Shown:** `url=https://dms.example/acme/*` matched nothing.
- **Cause:** patterns were normalized as paths, and values were not.
- **Fix:** both fold repeated separators.
- **Test:** `test_pattern_withholds_the_same_records_in_every_format`.
