# A rendered web page lacked the report of possibly garbled text

- **Found by:** a review of the HTML reader.
- **Symptom:** A heading with `letter-spacing: 1em` was read as "S C H E D U L E" without a report.
- **Cause:** Only the text of the PDF reader's result was used.
- **Fix:** Its omissions are kept, except the redacted characters, which are already counted as hidden.
- **Limit:** The PDF reader [does not report every such heading](bug-pdf-character-spacing.md). "Schedule of payments" with that spacing has no report.
- **Test:** `test_rendered_page_reports_possibly_garbled_text`
