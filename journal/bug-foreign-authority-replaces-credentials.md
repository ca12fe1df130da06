# The authority of another cluster replaced every credential

**Found by** an independent model that tested the operator's commands.

**How it showed.** The `authority/` of a trial cluster was copied back instead of the offline one. `cluster renew` succeeded, and every later command failed with `unknown authority`, while `status` advised restarting the coordinators.

**Cause.** Nothing compared the authority with the rest of the cluster directory.

**Fix.** Its certificate must equal that in `operator/`, if that is readable.

**Test.** `TestAuthorityOfAnotherClusterIsRefused`.
The fixture of the stored formats replaces an authority on purpose, so it now deletes `operator/` too.
