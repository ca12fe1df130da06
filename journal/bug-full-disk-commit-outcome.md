# A full disk was taken to mean that a commit had not happened

**Found by** a review of the journal and the code at the start of the last round.

**How it showed.** It was not reproduced on a real disk.

**Cause.** bbolt writes its meta page before the last fsync, which can return `ENOSPC`. The agent then continued from the previous state, and could
overwrite a file to which the stored one referred.

**Fix.** After `ENOSPC` the agent reads the file. If that holds the new state, it exits, and the next start continues from the file.

**Test.** `TestFullDiskCountsAsNoCommitOnlyIfTheFileLacksTheState`, which tests the decision and injects no fault.
