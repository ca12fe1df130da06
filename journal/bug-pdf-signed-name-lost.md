# Open: a flat signature or a short rule across a typed name removes it

- **Found by:** an independent model that checked the PDF fixes. It was caused by the fixes for [decorative](bug-pdf-decorative-strikes-read.md) and [long](bug-pdf-long-strike-read.md) strikes.
- **Symptom:** The name is left out and reported as redacted.
- **Cause:** A signature that is lower than the font size and ends with the name is a wave. A line of under 300 points that is drawn after the name and crosses it is a long strike.
- **Test:** `test_name_under_a_signature_or_its_line_is_read` in `test_pdf_decorations.py` is expected to fail.

## Rejected

Neither option was implemented, because each reads deleted text without a report.

- Accepting only regular waves would read text that a pen has crossed out.
- The rule has the operators of the strike in `test_text_under_a_much_longer_strike_is_skipped`, so only undoing that fix keeps the name.
