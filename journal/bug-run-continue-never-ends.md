# `run continue` did not end while the last round could not be published

- **Found by** an independent model that tested the fixes of the stores.
- **Shown:** with the stores of the saved updates down, the command had printed nothing after 300 s.
- **Cause:** `--timeout` bounds only the first contact of a command that transfers weights, and nothing bounded the wait for the stopped run's publication.
- **Fix:** that wait ends after three minutes, with the command to repeat. The default `--timeout` of 30 s would fail a large merge, or one that loses a server.
- **Test:** `TestContinuationEndsIfTheLastRoundIsNeverPublished`.
