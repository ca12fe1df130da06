# Members on shares stalled all others

- **Found by** an independent model that tested large collections.
- **Shown:** 10 rounds in 45 s instead of 43.
- **Cause:** the quorum waited for their checks.
- **Fix:** [a submission's check no longer depends on the collection's size](checks-of-large-collections.md).
- **Test:** `test_large_collections.py`.
