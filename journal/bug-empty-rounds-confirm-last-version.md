# Empty rounds made an unevaluated version the result

**Found by** an independent model that tested the [new result rule](result-votes.md) before its release.

**How it showed.** The trainers stopped at version 9 without evaluating it. After 17 empty rounds, `export` delivered its weights without a warning.

**Cause.** The distance at which members count as having stopped evaluating included empty rounds.

**Fix.** It omits them.

**Test.** `TestEmptyRoundsDoNotConfirmAnUnevaluatedVersion`.
