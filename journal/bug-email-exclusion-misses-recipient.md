# An exclusion missed a recipient after a semicolon

- **Found by** an independent model that tested the reading of contracts.
- **Shown:** `to=*@acme.example` did not withhold an email with Outlook's form of the header.
- **Cause:** the strict parser drops all after the first defect.
- **Fix:** addresses and names are found in the raw header, whatever separates them.
- **Test:** `test_header_is_matched_among_irregular_ones`.
