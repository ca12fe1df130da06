# An approval of 0.6.0 covered parts that it had not shown

- **Found by** an independent model that tested the new readers.
- **Shown:** after the upgrade, further parts of an email were trained on.
- **Cause:** the key hashed only the file's bytes.
- **Fix:** the key of an email or archive includes a version, so each needs one new approval. A table keeps its key, because it is approved as a kind of data.
- **Test:** `test_approval_of_release_0_6_0_covers_a_table_but_no_container`.
