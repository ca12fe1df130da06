# `status --strict` passed while an unfinished upgrade stopped all rounds

- **Found by** an independent model that tested the operator's tools.
- **Shown:** one upgraded coordinator of three became the leader, and no version followed for 80 s.
- **Cause:** no check read `awaits_upgrade` or `is_awaiting_signing_key`, an earlier coordinator dropped those fields, and no warning covered a round that does not end.
- **Fix:** the command asks each coordinator itself, and warns about both flags. `round_overdue` covers every other cause, in every run. `cluster wait` still succeeds, because each step of a rolling upgrade needs it.
- **Test:** `TestRunOfEachReleaseFinishesAfterARollingUpgrade`, `TestEachConditionHasOneWarning`, `TestRoundIsOverdueOnlyLongAfterItsDeadlineOrItsClose`.
