# Three kinds of refused update had no audit record

- **Found by** an independent model that tested the core.
- **Shown:** an update of a revoked member, one for a malformed run, and one with a huge protocol header to a store left no record.
- **Cause:** each was refused before the admission, which wrote the records. The header made the store's question too large.
- **Fix:** the authorizer logs a known member's refused update, also one for a run that omits it, with the same delay after eight records. Such a record has no round, because the body is not read.
  A store forwards a malformed run, and 32 bytes of the header. A logged refusal is no longer counted twice.
- **Test:** `TestUpdatesThatAreRefusedBeforeTheirAdmissionHaveARecord`.
