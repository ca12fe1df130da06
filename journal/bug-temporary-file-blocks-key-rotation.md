# A killed `rotate-key` could not be repeated

**Found by** an independent model that read the fix for key rotations in a restore.

**How it showed.** The command copies the replaced key after the cluster has accepted the new one. A kill during that copy leaves an empty temporary file.
Every repetition then failed with "is not an Ed25519 private key", and the member's stored key was already invalid.

**Cause.** The repetition read every file in `replaced-keys/` as a key.

**Fix.** It reads only `*.key`.

**Test.** `TestRotationCompletesAfterAKillDuringTheCopyOfTheReplacedKey`.
