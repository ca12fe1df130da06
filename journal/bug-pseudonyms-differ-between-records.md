# A contract's later records kept the real names

- **Found by** an independent model that tested the reading of contracts.
- **Shown:** the short form that one record defined remained in the next, and one price became three.
- **Cause:** names and seeds came from one record.
- **Fix:** names are found in all records of a "contract" in a file. A seed is an HMAC of the contract and the entity under the member's key, so it holds across files. Names are not shared across files: that needs them stored, and a new file would change the others' text.
- **Test:** `test_records_of_a_contract_share_their_pseudonyms`.
