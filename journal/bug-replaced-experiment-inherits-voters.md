# An experiment inherited the voters of the one that it replaced

- **Found by** an independent model that tested the fix of [opt-in experiments](bug-opt-in-experiment-has-no-result.md).
- **Shown:** with a reused name, the result stayed undecided.
- **Cause:** absences carry over to the next run, and counted as an opt-in.
- **Fix:** only a contact, an update or a report counts.
- **Test:** `TestVotersOfAnOpenExperimentAreTheMembersThatOptIn`.
