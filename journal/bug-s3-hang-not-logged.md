# A silent S3 endpoint was not reported

- **Found by** an independent model that tested the member.
- **Shown:** the member stopped contributing, and logged no cause.
- **Cause:** a listing counted as an access only after it had failed.
- **Fix:** each request is an access, which starts a barrier and is logged after 5 s.
- **Test:** `test_outage_blocks_the_updates_and_withdraws_nothing[True]`.
