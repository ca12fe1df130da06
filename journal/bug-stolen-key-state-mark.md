# A state mark from a stolen key excluded the member after `--reinvite`

**Found by** an independent model that tested the lifecycle of members and runs.

**How it showed.** After one mark with generation 2^53, the cluster refused every mark of the reinvited member, which got no task again.

**Cause.** The largest valid generation had no valid successor.

**Fix.** Above 2^53, a generation may exceed the stored one by 2^16. A false count of patterns is ended by the member's [confirmation](bug-lost-restrictions.md).

**A false `privacy_sequence`** also stopped the member, and no automatic rule can end that. A thief that copies the directory and reports three releases leaves the same cluster and
the same member disk as a member that makes three releases and restores its machine. Resetting the mark with the reinvitation was rejected: a firm that has lost its disk
is reinvited too, and would spend its budget twice. Only the member knows which happened, so it states that with `member join --ledger-is-complete`, which needs an unused invitation.
The state then keeps the thief's count as an offset between the ledger and the marks. The cluster's mark never falls, releases that `state.db` has recorded stay required, and later restores are detected.
`privacy_sequence` has the limit of the generation, so the sum cannot overflow.

**Cost.** A false statement after the loss of both files hides spent budget, as an invitation under another name always could. A lost `state.db` loses the offset, so the statement must be repeated.

**Test.** `TestMemberTrainsAfterAStolenKeyStoredTheLargestMark`, `TestStateMarkFollowsTheFormat`, `TestMemberTrainsAfterAStolenKeyStoredAPrivacySequence`, `TestDisownedMarksDoNotHideALostLedger`.
