# A preview's error was added to the result's tolerance

- **Found by** an independent model that tested the result, before the release.
- **Symptom:** with `preview_ratio=10`, honest members got a last version 7% worse than the exact best one, and 3% worse than its preview.
- **Cause:** to save a download, a voter accepted the last version within the result's tolerance of the best version's *preview*.
- **Fix:** a preview has no tolerance. It can only nominate the last version, by the rule for every other version. Otherwise exact scores compare the two.
- **What remains:** a last version between the exact best one and its preview [still wins](exact-result.md#the-nominee).
- **Test:** `TestLastVersionNeedsTheExactNomineeIfItIsWorseThanItsPreview`.

A second tester found that the relaxed limit of the rule's property test fails at seed 112,711, beyond CI's 3,000. It takes a nominee for confirmed with hostile scores, although hostile voters and those with only its preview can be a majority.
No history of 120,000 delivered an unconfirmed version, or one worse than the nominee's preview.
