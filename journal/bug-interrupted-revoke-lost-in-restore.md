# A restore undid a revocation whose response was lost

**Found by** an independent model that tested the operator's commands.

**How it showed.** `member revoke` was committed but interrupted. `member list` showed it, and after a restore the member was active.

**Cause.** The record was written only after the response.

**Fix.** It is written before each attempt, confirmed after a success and deleted after a refusal. A restore repeats an unconfirmed revocation, suspension, weight or reinvitation.
It skips an unconfirmed reinstatement, which would end a restriction, and a first invitation or `run update`, which the cluster may have refused. It logs all of them.

**Cost.** One more fsync per command. A restore can apply a restriction that had never taken effect.

**Test.** `TestRestrictionWithoutAResponseOutlastsRestore`.
