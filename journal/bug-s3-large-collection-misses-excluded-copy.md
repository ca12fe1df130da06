# A large collection on S3 ignored a new excluded object

- **Found by** an independent model that tested the corpus's fixes.
- **Shown:** with 2,100 objects, a used contract was copied below an exclusion, and 51 more updates were saved.
- **Cause:** only the checking processes listed the bucket, so the trainer took the object for missing.
- **Fix:** the trainer takes the status of each object that it must read.
- **Test:** `test_large_collection_reads_a_new_excluded_object`.
