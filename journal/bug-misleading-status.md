# `status`, the status page and `audit` misled the operator

**Found by** a review of the status page in a browser, and an independent model that tested the operator's commands.

**How it showed.** A member whose updates were refused was called too slow. The loss tile did not say that few members had reported. After a quorum returned, the page briefly said that
too few members train. A coordinator with a revoked certificate was to be restarted or replaced. `audit --event` with a misspelled event printed nothing.

**Cause.** An expired reservation, an empty list of contacts and a failed probe each had only one explanation, and the event was not validated.

**Fix.** Refusals since the last saved update explain expired reservations. A member counts as training until the leader has recorded its absence, which takes 3 s.
The tile qualifies both losses, the warning names `identity.pem`, and an unknown event is a usage error.

**Test.** `TestRefusedMemberIsNotReportedAsLate`, `TestReconnectingMemberIsNotReportedAsIdle`, `TestLossTileQualifiesTheLossOfFewMembers`,
`TestStatusNamesTheRemedyForARevokedCertificate`, `TestAuditRefusesAnUnknownEvent`.
