# A revoked coordinator could make an uninformed node refuse valid certificates

**Found by** the developers, and listed as a known limit.

**Symptom.** An aggregator that first reached the revoked coordinator adopted its false list, and refused every valid coordinator until a restart.

**Cause.** A node must adopt a revocation from a single coordinator, because a lease may have only one informed confirmation. Two that report each other look alike, and the node never contacted the second.

**Fix.** `cluster revoke` and `cluster wait` sign the revocations of coordinators with the authority's key. Anybody may relay those, so they need no place in the replicated state: coordinators store and publish
what they have verified. A node keeps unsigned reports by source, and discards a source's report once a signed or committed revocation covers it. It asks a server that only a report has revoked
for its signed revocations, at most once a second, and reads nothing else from it.

**Rejected.**

- Obeying only signed revocations. The leader could not revoke a replaced coordinator, and a rolling upgrade would forget the existing ones.
- Letting a majority outvote a report. Two revoked coordinators of three could then turn a node that one valid coordinator had informed.

**Cost.** One header per response between nodes, and the file `signed-revocations.json`. A replaced coordinator's revocation is unsigned until `cluster wait` or `cluster revoke` has run with `authority/`.

**Tests.** `TestAggregatorDiscardsFalseRevocationsOfRevokedCoordinator` on real processes and `TestFalseRevocationDoesNotCutUninformedNodeOff` fail without the fix.
`TestRefusedServerCannotUndoItsRevocationWithoutSignature` guards the opposite direction.
