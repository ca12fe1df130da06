# A member change during a publication missed the next round

**Found by** an independent model that checked a record of the members' requests.

**How it showed.** 43 of 132 rounds had a weight that the operator had replaced before they opened.

**Cause.** The next round is planned before the publication is replicated, and only new settings or a removed member invalidated that plan.

**Fix.** The decision carries a digest of the admitted members, their contract counts and their limits, and opens no round if the state has another. A
digest needs no counter in each command that changes a member. With 1,822 changes, 0 of 670 rounds had an old weight.

**Cost.** Such a round opens with a log entry of its own.

**Test.** `TestAMemberChangeDuringAPublicationAppliesToTheNextRound`.
