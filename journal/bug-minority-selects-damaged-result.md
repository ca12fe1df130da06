# Three members of ten made a damaged version the result

**Found by** an independent model that tested rounds with hostile members.

**How it showed.** All seven honest members reported a loss of 9.0 in place of 2.6, and that version became the best.

**Cause.** A majority of one version's reports moved the best version and every reporter's reference.

**Fix.** The [new rule](result-votes.md) needs a majority of all voters.

**Test.** `TestDamagePausesARunAndIsNeverDeliveredWhateverAMinorityReports`.
