# One rising loss discarded a run in which some members never evaluate

**Found by** an independent model that tested the [new result rule](result-votes.md) before its release.

**How it showed.** Of five members, two never evaluated, as with too few contracts to hold any out. Two reported a falling loss, and one a loss that
rose by 0.3%. `export` gave the untrained version 0 of 10. Release 0.4.0 gave version 10, and so did the new rule if the fifth member did not report.

**Cause.** The best and the confirmed version needed half of all voters, so each member that never evaluates counted against every version. An existing
test had shown this, and had been weakened.

**Fix.** While most voters evaluate, those two decisions are among the voters that have reported. Damage and pauses still need most of all voters. A
minority that is half of the evaluators could already have the last version delivered, by never reporting. An acceptance by fewer than half of all
voters does not end the wait for first reports.

**Failed attempt.** Counting only the members with a report up to the version let a minority move the best version before slower members first
reported. A report of any open version now counts.

**Limit.** If most evaluators report rises but are a minority of the voters, the last version is unconfirmed. Those reports cannot be told from real damage.

**Test.** `TestOneRiseDoesNotDiscardARunWithNonEvaluators`, `TestAcceptanceByAMinorityDoesNotEndTheWaitForFirstReports`,
`TestLateFirstReportsKeepAMinorityFromMovingTheBestVersion`, and the original assertions of `TestAQuarterOfTheRosterCannotMoveTheBestVersion`.
