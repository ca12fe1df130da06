# More hidden HTML and DOCX text was read without a doubt

- **Found by** an independent model that tested a member.
- **Shown:** font sizes in mm and Q, a fill color before `color`, fallbacks of `progress`, `meter` and MathML, and Word's comments with a space; deleted and horizontally merged cells, runs with a deletion among their properties, and a default style marked `true`.
- **Cause:** the lists of hiding markup lacked them.
- **Fix:** they are omitted, or rendered by Chromium. The Word cases follow the markup, and were not compared with Word.
- **Test:** `test_hidden_text_is_skipped_and_reported`, `test_deleted_merged_and_hidden_text_is_not_read`.
