# After a restore, a waiting run advised `run stop` or a lower `minimum_updates`

- **Found by** an independent model that tested the result's vote.
- **Shown:** with every member still to be invited, `run continue` said that every active member had withdrawn. Without a stored absence it advised training with one member.
- **Cause:** `DescribeMissingMembers` counted only active members, and knew no other reason for having none.
- **Fix:** while a member awaits its invitation, the advice is `member invite --unjoined`.
- **Test:** `TestInvitationsAreAdvisedAfterARestore`.
