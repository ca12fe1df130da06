# The history checker accepted a blocked member and wrong weights

**Found by** the last check of 0.4.0, in which a member missed 55 rounds without a violation, and by a review of the checker.

**Cause.** A missed round counted only if the member began an upload in it or had no time to, and a member that waits for a reply begins none.
One weight limit allowed any lower weight for the rest of the run, and each weight was compared with a range on its own.

**Fix.** Simulated members record each round that they can attempt. Once a member has been unable to for 5 s, every round with a saved update counts.
One reference weight must explain a whole manifest, and a limited weight is a tenth or a hundredth of it, only between the audit log's
limit and restoration. The minimum of entries follows the admitted indices, as the coordinator's does.

**Limits.** A limited member may have its full weight, because the history does not show whether `minimum_updates` needed it. Inclusion is not judged for agent processes.

**Tests.** `internal/testbed/history/inclusion_test.go`.

**A false violation.** A fault run with 400 members then reported a residual of 0.0325 that was off by 1.44e-9, less than half of its last place.
The tolerance of a subtracted update omitted the rounding of the difference, which matters if no delta was accepted since the last comparison.
`TestLedgerAcceptsTheRoundingOfASmallSubtraction` covers it.
