# A redaction shrank the evaluation set

- **Found by** an independent model that tested the data connectors.
- **Shown:** 7 of 21 contracts remained.
- **Cause:** the set was identified by its redacted text.
- **Fix:** it is identified by the original's digest, and one new draft replaces an absent contract.
- **Test:** `test_redaction_does_not_change_the_set`, and `test_edited_contract_stays_in_the_set`.
