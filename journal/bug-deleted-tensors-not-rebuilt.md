# Tasks named files that had been deleted

**Found by** an independent model that tested the member agent.

**How it showed.** After the recomputable files were deleted under a running agent, every task named a map and a version that did not exist. By reading, an empty round also carried a damaged version file on as verified.

**Cause.** The agent trusted its verification for the life of the process.

**Fix.** A task requires its files. A missing map is downloaded, a missing start point is written, and a missing version is written from memory or downloaded.
A version that is read from disk to be advanced is always hashed.

**Cost.** With a trainer that reads files, one more hash of the version per round.

**Test.** `TestDeletedFilesAreRebuiltBeforeTheNextTask`, `TestVersionFileIsVerifiedWheneverItIsRead`.
