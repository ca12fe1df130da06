# The rule for pence changed citations

- **Found by** an independent model that checked the fixes of the readers.
- **Shown:** "15 U.S.C. 78p" and "1080p" got other figures.
- **Cause:** it took each figure before a p.
- **Fix:** it omits those after a citation's label, and five resolutions.
- **Test:** `test_citation_or_resolution_is_no_amount_in_pence`.
