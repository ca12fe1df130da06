# After a restore, `run continue` advised to wait for a vote

- **Found by** an independent model that tested the exact vote.
- **Shown:** it said that trainers could still vote, which a restored run refuses.
- **Cause:** one message served finished and restored runs.
- **Fix:** a restored run has its own, and `cluster restore` says that a version may have to be named.
- **Test:** `TestRestoredRunWithoutAVoteAsksForAVersion`.
