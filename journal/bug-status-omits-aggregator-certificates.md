# `status` did not warn about an aggregator's expiring certificate

- **Found by** an independent model that tested the operator's tools.
- **Shown:** the certificates of all stores expired within a day, and `status --strict` passed.
- **Cause:** the status had only the coordinators' expiries.
- **Fix:** each heartbeat states the expiry. A first attempt read it from the connection's certificate, and kept warning after a renewal, because the connection stays open.
- **Test:** `TestStatusWarnsAboutAnAggregatorsCertificateUntilItIsRenewed`, `TestWarningNamesTheAggregatorWhoseCertificateExpires`.
