# Exact copies were two privacy units

**Found by** an independent model that tested the member's programs, by reading the code.

**How it showed.** With `--distinct-contracts`, one text under two `"contract"` values, or as a document and a record, was two units with twice the influence.

**Cause.** Copies were merged by a digest that includes the `"contract"` value.

**Fix.** Of the groups with the same passages, only one is a unit. It costs one pass over the passages' keys per start, if any record has that field.

**Test.** `test_exact_copies_with_different_contract_values_are_one_distinct_contract`.
