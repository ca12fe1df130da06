# Pseudonyms left common forms of a price

- **Found by** an independent model that tested the reading of contracts.
- **Shown:** `$.3725`, `USD Seventeen Million` and the words before `($50,000.00)` remained.
- **Cause:** the expression knew only a figure beside a currency, and words before one.
- **Fix:** it also takes leading points, ranges, fractions, words after a currency and words that repeat a figure. In CUAD it replaces about 90 more spans than the earlier 3,985.
- **Test:** `test_no_part_of_an_amount_remains_and_the_rest_does`.
