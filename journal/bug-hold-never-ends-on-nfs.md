# A hold could not end in a member directory on NFS

**Found by** an independent model that checked the fixes to the member agent and the trainer, by reading the code. It was not run on NFS.

**How it would show.** The agent would upload nothing and refuse every loss.

**Cause.** The agent probed `hold.lock` with an exclusive `flock` on a read-only descriptor, and took every error for a hold. NFS implements that lock as a
byte-range write lock, which needs write access (flock(2)).

**Fix.** The probe opens the file for writing.

**Test.** `TestHoldLockPermitsAWriteLock` takes that byte-range lock on a local file.
