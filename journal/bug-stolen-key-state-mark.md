# A state mark from a stolen key excluded the member after `--reinvite`

**Found by** an independent model that tested the lifecycle of members and runs.

**How it showed.** After one mark with generation 2^53, the cluster refused every mark of the reinvited member, which got no task again.

**Cause.** The largest valid generation had no valid successor.

**Fix.** Above 2^53, a generation may exceed the stored one by 2^16. A false count of patterns is ended by the member's [confirmation](bug-lost-restrictions.md).

**Open.** A false `privacy_sequence` still stops the member, because it equals the evidence of a rolled-back ledger. Resetting the mark with the
reinvitation was rejected: a firm that has lost its disk is reinvited too, and would spend its budget twice. The operator can invite the firm under another name.

**Test.** `TestMemberTrainsAfterAStolenKeyStoredTheLargestMark`, `TestStateMarkFollowsTheFormat`. `TestMemberTrainsAfterAStolenKeyStoredAPrivacySequence` is expected to fail.
