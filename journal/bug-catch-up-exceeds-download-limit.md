# Catch-up in the shortest rounds sometimes exceeds its download limit

**Finder.** A full CI run.

**Symptom.** `TestCatchUpOnTheSlowestLinkStaysWithinTheLimitInTheShortestRounds` reached its limit of 2.34 dense sizes before the member had caught up.
The first download alone took 24 s and 5.9 MB.

**Measured.** Two groups of 12 runs shared one machine. On `4f0313a` all passed, with 1.18 to 1.32 dense sizes. With the
[fix for delayed responses](bug-member-stays-on-delayed-cache.md) undone, one failed and the others needed 1.49 to 2.30. That fix is therefore not the cause.
The groups may have had unequal load, so this does not show that it helps.

**Probable cause.** The bytes depend on how many versions appear during the download, and so on the machine's speed.

**Decision.** No fix was attempted. The test's limit and workload are unchanged.

**Fixed** later; see [catch-up.md](catch-up.md#rounds-that-end-before-their-plan).
