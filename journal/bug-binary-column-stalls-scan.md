# A binary column stalled the scan

- **Found by** an independent model that tested the new readers.
- **Shown:** three rows of 30 kB took 20 CPU seconds.
- **Cause:** each value was decoded in 37 code pages, and split in each.
- **Fix:** binary values are not expanded, and numbers are matched only if a pattern can match one.
- **Test:** `test_binary_values_and_embeddings_are_not_expanded`.
