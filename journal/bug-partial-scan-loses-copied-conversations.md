# A large collection lost the conversations of a deleted copy

- **Found by** an independent model that tested the corpus's fixes.
- **Shown:** after one of two equal tables was deleted, none of their conversations was trained on until the next complete scan.
- **Cause:** the second reading, of the remaining copies, was limited to the changed paths.
- **Fix:** it takes the paths of the copies.
- **Test:** `test_partial_scan_reads_the_copy_of_a_deleted_conversation`.
