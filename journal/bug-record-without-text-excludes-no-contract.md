# A matching row without text excluded no contract

- **Found by** an independent model that tested the new readers.
- **Shown:** the other clauses were trained on.
- **Cause:** the contract was recorded only together with a text.
- **Fix:** the fields of an unusable row exclude its contract too.
- **Test:** `test_doubtful_row_is_part_of_its_contract`.
