# Checks of the files left no time to train

- **Found by** an independent model that tested large collections.
- **Shown:** with 7,000 files at 1 ms, a member trained for 10% of its time.
- **Cause:** training pauses two rounds into a check.
- **Fix:** [the complete check runs beside training](checks-of-large-collections.md), in parallel.
- **Test:** `test_large_collections.py`.
