# Offline, a cached model with several weight files was not merged

- **Found by** an independent model that tested the fixes of the scores and the status.
- **Shown:** `sparsemerge-convert` failed, although the tokenizer was cached.
- **Cause:** `snapshot_download` refuses a cache that lacks any listed file, such as LICENSE.
- **Fix:** it uses the cached directory of the model's configuration.
- **Test:** `test_merged_model_has_the_other_files_of_its_base_model`.
