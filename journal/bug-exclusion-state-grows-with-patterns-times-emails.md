# The exclusion state grew with patterns times emails

- **Found by** an independent model that tested the data connectors.
- **Shown:** 200 patterns and 4,000 emails took 6.6 MB.
- **Cause:** each pattern had its own set of all file versions.
- **Fix:** one row per version refers to a shared row of settings. Versions that 0.6.0 stored cannot be told from identities, and stay.
- **Test:** `test_stored_readings_do_not_grow_with_the_number_of_patterns`.
