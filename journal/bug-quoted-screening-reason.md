# An operator's suspension on 0.1.0 got no record if its reason quoted the screening's

**Found by** an independent model that checked the [derivation of records from the state](bug-wait-depends-on-audit-log.md).

**How it showed.** After `member suspend --reason "confirmed: ... in several rounds: the last has 90 sampled entries"`, the upgrade and a restore, the member was active.

**Cause.** The state of 0.1.0 has no origin of a suspension, and the command searched the free text of the reason for a substring.

**Fix.** The whole reason must be one of the three texts that the screening of 0.1.0 writes.

**Still open.** An exact copy of such a text gives the same member as the screening does. Only the audit log differs, and reading it caused worse faults.
Recording every suspension of 0.1.0 would make [the automatic ones permanent](bug-restore-repeats-ended-restriction.md).
The coordinators' upgrade still searches for the substring, and gives such a suspension an end. It is unchanged, because replicas of 0.2.0 to 0.4.0 apply the same rule to the same log.

**Tests.** `TestAutomaticSuspensionGetsNoRecord` had been judged weaker than the test that it replaced. It again covers a `set-weight` after the screening and reasons that imitate the marker,
and its screening reason is now a real one. `TestSuspensionWithTheExactScreeningReasonGetsARecord` and `TestUpgradeGivesNoEndToASuspensionThatQuotesTheScreeningReason` are expected to fail.
