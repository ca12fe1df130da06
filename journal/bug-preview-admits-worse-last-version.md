# The best version's preview let a worse last version win

- **Found by** an independent model that tested the result, before the release.
- **Symptom:** with `preview_ratio=10`, honest members got a last version 7% worse than the exact best one, and 3% worse than its preview.
- **Cause:** to save a download, a voter accepted the last version within the result's tolerance of the best version's *preview*.
- **First fix:** a preview got no tolerance. A last version between the exact best one and its preview still won, and the rule's property test had been relaxed to admit that.
  A second tester held that its old limit was right, and found that even the relaxed one fails at seed 112,711: hostile voters and those with only the preview can be a majority.
- **Fix:** only exact scores compare the two, and the test has its old limit. A refinement [keeps most of the saved time](exact-result.md#the-nominee).
- **Tests:** `TestOnlyTheExactNomineeIsComparedWithTheLastVersion`, `TestVoterReachesTheBestVersionFromTheLast`. The property test and the independent oracle each pass 100,000 histories.
