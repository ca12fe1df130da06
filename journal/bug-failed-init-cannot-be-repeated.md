# A failed `cluster init` could not be repeated

**Found by** an independent model that tested the operator's commands.

**How it showed.** After a full disk, `init` advised `renew`, and `renew` advised `init`.

**Cause.** The keys were written, but the cluster file was not.

**Fix.** A failed command deletes the keys that it has created. A killed one does not.

**Test.** `TestFailedInitializationCanBeRepeated`.
