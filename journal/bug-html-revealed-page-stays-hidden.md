# A page was read although its script did not reveal it

- **Found by:** an independent model that tested the [exception for hidden pages](bug-html-exceptions-read-hidden-text.md).
- **Symptom:** A page was read without a report although an `!important` rule hid it, or its script emptied it. A visible page was left out if a branch cleared its inline `display`. 86a0f95 did neither.
- **Cause:** The script's value was made `!important`, other hiding effects were ignored, and any inline value was removed.
- **Fix:** The value has normal priority, every hiding effect counts, and only an inline `none` or `hidden` is removed.
- **Limit:** A page that one branch shows is read, even if the condition is false. A protection against framing has the same form.
- **Test:** `test_script_reveals_only_a_page_that_a_browser_displays`
