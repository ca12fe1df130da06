# A revoked member that keeps uploading adds an audit record each second (open)

- **Found by** an independent model that tested refusals.
- **Cause:** every final refusal has a record, and beyond eight in a round each delays the member's next upload by 1 s. Revocation does not change that bound.
- **Rejected:** counting without a record breaks the promise that refusals are logged. A retryable refusal would hide the revocation from the client.
  A growing delay would hold the member's 32 requests, which it needs again after a reinvitation.
- **Way out:** block the address. After a reinvited member has joined, its old key is unknown, and is only counted.
- **Test:** `TestRevocationEndsTheGrowthOfTheAuditLog`, expected to fail.
