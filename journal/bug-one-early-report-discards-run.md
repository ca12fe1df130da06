# One false report made a run deliver version 0

**Found by** an independent model that tested rounds with hostile members.

**How it showed.** A report of loss 0 and base loss 1000 for version 0 paused the run of nine later members.

**Cause.** That report became the median with which they were compared.

**Fix.** The [new rule](result-votes.md) compares a member only with itself.

**Test.** `TestOneEarlyReportIsNoBaselineForOthers`.
