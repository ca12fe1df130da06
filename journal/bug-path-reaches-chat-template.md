# A chat template could render a record's file path

- **Found by** an independent model that tested the member.
- **Shown:** only in the code, and then in the test.
- **Cause:** the corpus adds `path` to a record for messages, and every field was a variable.
- **Fix:** the encoder omits it.
- **Test:** `test_path_of_a_record_is_no_variable_of_the_template`.
