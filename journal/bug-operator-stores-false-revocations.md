# The operator's commands stored the false revocations of a revoked coordinator

**Found by** an independent model that checked the revocations, from a lead.

**How it showed.** A copy of the cluster directory lacked `cluster revoke coordinator-1`, and a mock with that certificate acknowledged every request. `cluster replace-coordinator` wrote the mock's
false revocation into the new node's directory, and `cluster revoke` into every coordinator's. A leader commits the content of that file permanently.

**Cause.** Both commands, and `remove-aggregator`, stored the unsigned reports of whichever coordinator they had reached.

**Fix.** They store what the directory has, what they revoke themselves, and the committed revocations once a majority of the coordinators has answered. One of those reports the revoked coordinator.
A revocation that the committed ones lack is an error.

**Cost.** Up to 3 s per command while a coordinator does not answer. Without a reachable majority, a new coordinator gets only the revocations of the cluster directory.
Other commands from an uninformed copy can still reach a revoked coordinator; run `cluster wait` with each copy after a revocation.

**Test.** `TestUninformedOperatorStoresNoFalseRevocation`.
