# After a key rotation, `cluster wait` failed if the operator's disk was full

- **Found by** an independent model that tested the operator's tools.
- **Cause:** it rewrote `cluster-key.pem`, although the content was the same.
- **Fix:** an unchanged file is not written.
- **Test:** `TestHealthCheckAfterAKeyRotationNeedsNoSpaceInTheClusterDirectory`.
