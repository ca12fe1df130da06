# A minority that trained alone set the bounds

- **Found by** an independent model that tested the last fixes.
- **Shown:** with 6 of 11 members away from the start, the others widened the bounds by a factor of 200,000.
- **Cause:** [another fix](bug-unreported-half-empties-rounds.md) let missing reports follow the present members in both directions, and its test skipped those rounds.
- **Fix:** they follow only downwards.
- **Test:** `TestNoMinoritySteersARunWhoeverIsAway` checks the upper limits in every round.
