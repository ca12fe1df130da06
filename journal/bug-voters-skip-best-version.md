# Voters that skipped the best version accepted a much worse one

**Found by** an independent model that tested the rounds.

**How it showed.** Three of seven members were away while the best version was trained. With one false report, they selected a last version that had lost 90% of the gain.

**Cause.** A member's newest earlier score stood in for that of the best version, however old it was.

**Fix.** Neither a nomination nor a vote has a substitute reference. A member without the best version's score abstains until it has downloaded that.

**Test.** `TestVotersThatSkippedTheBestVersionNeitherNominateNorAcceptAnother`.
