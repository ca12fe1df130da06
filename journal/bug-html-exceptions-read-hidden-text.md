# The exceptions for hiding classes and hidden pages read hidden text

- **Found by:** an independent model that tested [those exceptions](bug-hiding-class-loses-text.md).
- **Symptom:** `class=hidden` was read on a page with a font service whose other sheet comes from a script or a preload link. `hidden md:not-sr-only` was read.
  A page was read although its script hid it again or only cleared its inline style, and a flex layout revealed clipped text. `<body style="display:none">` that a script shows was reported as empty.
- **Cause:** Only declared sheets were counted. Any desktop class cancelled every hiding class. Any showing effect appended `display:block`, after an inline `display:none`.
- **Fix:** The exception for fonts and printing needs a page without scripts and preloaded sheets. A desktop class cancels only a class for the same property.
  The script's last value replaces the page's inline one, unless the script hides the page again.
- **Cost:** A page with a script and only font sheets loses text with a hiding class, with a report.
- **[Fixed later](bug-html-revealed-page-lost.md):** A page was left out, with a report, if its script shows it by removing a `style` element or by setting `opacity`.
- **Tests:** `test_hiding_class_applies_with_a_deferred_sheet_or_an_unrelated_desktop_class` and `test_page_gets_the_display_value_that_its_script_sets`
