# A field exclusion withheld only one record of a contract

- **Found by** an independent model that tested the member.
- **Shown:** with `client` in the first row of each contract, its other rows were trained on.
- **Cause:** fields were matched per record.
- **Fix:** an excluded record stores the key of its `contract`, which withholds all others. Their texts are stored too, unless they are in a table that an earlier scan has read and that is unchanged: that case has a test that is expected to fail.
- **Test:** `test_field_of_one_record_withholds_its_contract_and_the_copies_of_its_records`.
