# A wrong currency scored 1

- **Found by** an independent model that tested the fixes of the scores and the status.
- **Shown:** `€30 after 30 days` against `$30 after 30 days`.
- **Cause:** one occurrence without a unit removed the units of all.
- **Fix:** units are compared if both answers have that number with one.
- **Test:** `test_unit_counts_although_its_number_also_occurs_without_one`.
