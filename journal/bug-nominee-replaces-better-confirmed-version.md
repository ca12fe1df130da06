# Gaps in the final vote

All were found by independent models that read or simulated the vote.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| A nominee whose preview was better than itself, or the last version, replaced a better confirmed version | Exact scores compared the nominee only with the start | Both must stand the exact comparison with the confirmed version | `TestConfirmedVersionBeatsANomineeWithABetterPreview` |
| A run was undecided although every trainer had voted | Only voters that rejected the best version were asked for the confirmed one, and a trainer stops at its first empty answer | Every voter is asked for it, last | The oracle's voters now stop as trainers do |
| With `preview_ratio=0`, the vote had no time for the best version's download | The time was granted only with previews | It is always granted | `TestWaitForVotesIncludesTheDownloadsWithoutPreviews` |
| A refinement that did not lead to its version was retried without end | There was no fallback | The plan's checkpoint replaces it, but not after a failed transfer | `TestCheckpointReplacesOnlyAnUnusableRefinement` |
| A large roster that restarted after damage needed twice as long for a pause | A new trainer has no earlier loss by which it could notice the rise | Its first three evaluations have the short interval | `test_a_large_roster_that_restarts_after_a_regression_reports_no_later` |
