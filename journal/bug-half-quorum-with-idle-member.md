# At a quorum of half, one idle member hid a sign flipper

- **Found by** an independent model that tested [the previous fix](bug-minority-of-the-run-limits-honest-members.md), before the release.
- **Symptom:** with `quorum_percent=50` and one member without a trainer, a flipper stayed unlimited for 60 rounds. 0.6.0 limits it in round 13.
- **Cause:** the groups take turns, so it never meets half of the members. That confirmation was waived only while every member sent.
- **Fix:** it is waived while most members send.
- **Cost:** at such a quorum, a coalition that is most of a round can get an honest member limited also while a minority is away, as in 0.6.0. The default of 60% is unaffected.
- **Test:** `TestAFlipperIsLimitedAtAQuorumOfHalfWhileAMemberIsAway`.
