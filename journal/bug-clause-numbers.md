# Eight clause numbers differed from the publisher's

- **Found by:** the measurement in document-rendering.md. A new comparison of 19,378 numbered paragraphs also found eight.

| Count | Cause | Fix |
| --- | --- | --- |
| 5 | The paragraph begins with struck-through text, which the reference includes. | None: the reader is right. |
| 2 | A level's override had both `w:startOverride` and the same `w:start`, which was applied at every restart. | A restart uses the definition's start. LibreOffice has our earlier numbers, with 5.3 twice; Word was not available. |
| 1 | A `LISTNUM` field named one of Word's built-in lists, or an undefined one, and had no number. | Those lists are counted. |

Now 5 differ. The two unseen files behind the 0.6% (document-overflow.md) were not available again. One has a table that is a picture, which is reported;
`test_text_of_a_metafile_picture_is_read` shows that cause and is expected to fail. A metafile's text has no marks for hidden or cropped parts, and was left unread.
LibreOffice fails on the other, which is reported as unreadable.

- **Test:** `test_list_fields_count_in_the_built_in_lists`, `test_start_of_a_level_that_repeats_its_start_override_applies_once`
