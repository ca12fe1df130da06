# Open: a flat signature or a short rule across a typed name removes it

- **Found by:** an independent model that checked the PDF fixes. It was caused by the fixes for [decorative](bug-pdf-decorative-strikes-read.md) and [long](bug-pdf-long-strike-read.md) strikes.
- **Symptom:** The name is left out and reported as redacted.
- **Cause:** A signature that is lower than the font size and ends with the name is a wave. A line of under 300 points that is drawn after the name and crosses it is a long strike.
- **Test:** `test_name_under_a_signature_or_its_line_is_read` in `test_pdf_decorations.py` is expected to fail.

## Failed

Each condition was implemented, measured on 300 generated names under such a mark and 300 under a similar strike, and undone.

| The mark is no strike if | Result for the names | Struck names that are newly read |
| --- | --- | --- |
| A wave's first peak exceeds the others by 0.1 of the font size, as a capital does | 271 are read | 61 under a pen's zigzag |
| The same, by 0.225 | 134 are read | 11 |
| A line extends beyond both ends and is under 0.25 of the font size above the baseline | 165 are read | 54 under a long line |
| The same, under 0.2 | 102 are read | 0 |
| Later dashes extend beyond the text by the font size | 713 characters are lost instead of 2,618, but the dashes are read too | 73 under dashes |
| The same, by twice the font size | 1,326 characters are lost | 0 |

The two zeros only reflect the generator, which drew no lower or longer strike. Such a strike has the operators of the names that are read,
so its text would be read without a report. That is worse than a reported omission.
