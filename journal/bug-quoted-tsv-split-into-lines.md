# A quoted TSV file was split into lines

- **Found by** an independent model that tested the new readers.
- **Shown:** numbered clauses lost their excluded contract.
- **Cause:** with tabs, the unquoted reading had precedence.
- **Fix:** standard quoting has precedence. The row is withheld if the fields or the contract of any line are excluded.
- **Test:** `test_numbered_clauses_stay_in_their_row_wherever_the_file_ends`, `test_doubtful_row_is_part_of_its_contract`.
