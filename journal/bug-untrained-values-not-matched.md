# Exclusions missed values that were neither text nor a field

- **Found by** an independent model that tested the readers.
- **Shown:** `--exclude Acme` kept a record with that `name` in a message, as `input` beside `text`, as the first of two equal keys, as the key of an object, or as a number that Excel had rounded.
- **Cause:** a column was exempt by its name, whether or not the record trained on it, and the JSON decoder dropped earlier values.
- **Fix:** one function names the trained fields of each record, for training and for exclusions, which get all the rest. The decoder keeps each pair. A key counts unless its value is false or empty.
- **Test:** `test_pattern_matches_each_value_that_is_not_the_text`, `test_pattern_matches_each_value_of_a_repeated_key`, `test_pattern_matches_a_number_that_a_spreadsheet_has_rounded`.
- **Second reader:** [schema keys then matched too](bug-object-key-withholds-every-record.md).
- **Open:** without quoting, `Acme⇥secret⏎1.⇥secret` is also two valid rows, so no reader can attach the second line to the first. A pandas `Period` is matched only as its ordinal.
