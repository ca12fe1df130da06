# A file named `.eml` needed no approval

- **Found by** an independent model that tested the member's programs.
- **Shown:** an email that was saved with an empty subject was trained on.
- **Cause:** the reader was chosen by the end of the name, and the approval by `Path.suffix`, which is empty.
- **Fix:** both use the end of the name.
- **Test:** `test_file_whose_name_is_only_a_suffix_needs_an_approval`.
