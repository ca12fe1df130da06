# A store's corrupt copy gave a resent update a final refusal

- **Found by** an independent model that read the stores' code.
- **Shown** in a test: a file was damaged within 30 s of its last verification, and kept its modification time. The member's resend got `bad_signature`.
- **Cause:** the store reads an announced update from its own disk, and took a fault of that copy for the member's.
- **Fix:** a copy with another digest is marked as corrupt, and the refusal is `incomplete_upload`. The retry reads the request's body.
- **Test:** `TestCorruptLocalCopyGivesAResentUpdateNoFinalRefusal`.
