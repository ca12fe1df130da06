# A pattern for a directory matched the schema of nested metadata

- **Found by** an independent model that checked the fixes of the readers.
- **Shown:** `Draft*` withheld each record with `meta.drafted_by`.
- **Cause:** every key of an object counted as a value.
- **Fix:** a key matches `NAME=VALUE`, or a pattern without wildcards unless it begins in lowercase. "no" and "false" are unset flags.
- **Test:** `test_pattern_for_a_directory_does_not_match_the_schema_of_an_object`.
