# The test of a renewal failed now and then

- **Found by** CI: `status --strict` still warned about an aggregator's old certificate.
- **Cause:** that warning is new, and comes from the aggregator's last heartbeat. The test asked as soon as the aggregator served its new certificate.
- **Fix:** the test waits for the warning to end, and then requires the same status.
- **Test:** `TestRenewalReachesRunningNodes`.
