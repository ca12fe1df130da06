# Members that left in each round kept every reservation

**Found by** an independent model that tested rounds with hostile members.

**How it showed.** With `quorum_percent=40`, four of ten members that became idle in each round kept two live members out of 12 of 12 rounds.

**Cause.** Only a save or an expiry counted as a turn, not a slot that was freed by a loss of contact.

**Fix.** That counts too. A first version counted every reservation at the opening, and an existing scenario showed that members which had uploaded in
an empty round then lost their turn.

**Test.** `TestMembersThatLeaveInEachRoundDoNotKeepTheReservations`.
