# A last version that every voter rejected was delivered

**Found by** an independent model that tested the rounds.

**How it showed.** `run stop` published an empty version with the weights of a nominee. All seven voters found it damaged, and `export` wrote it.

**Cause.** A shortcut delivered the last version without a vote if the best had its weights and no preview score. Exact rejections had overwritten those scores.

**Fix.** The shortcut is deleted. Versions with equal weights share their exact scores, which are always counted.

**Test.** `TestLastVersionWithTheWeightsOfTheNomineeNeedsAVote`.
