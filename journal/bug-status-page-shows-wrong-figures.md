# The status page showed other runs' figures, and omitted the result

- **Found by** an independent model that used the page in Chromium.
- **Shown:** an experiment had production's refusals and members. A result that was the last version had no tile, and a replaced run or a suspended member lost its figures. The quorum line, the notes of absent members, the warning about a lost store and the curve misled.
- **Cause:** the state had one history of refusals for all runs, and archiving deleted the participants. The rest were errors in the page and the warnings.
- **Fix:** each run has its own `Activity`. A replaced run keeps a `Contribution` per member for as long as its weights, which bounds the state. Format 6 did not record a refusal's run, so the conversion gives them all to production.
- **Test:** `TestEachRunKeepsItsOwnFiguresAndTheMonitorReadsNoStatistics`, `TestExperimentsPageShowsItsOwnMembersRoundAndCurve`, `TestPageShowsAResultThatIsTheLastVersion`, `TestPageLinksTheRunsAndItsRemediesNameTheExperiment`, `TestLostStoreAlwaysHasTheCautionAndNoRawError`, `TestOnlyAnActiveMemberOutsideItsWindowsReturnsByItself`.
