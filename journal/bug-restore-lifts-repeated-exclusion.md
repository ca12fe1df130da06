# A restore lifted a pattern that had been added again

**Found by** an independent model that checked the [fix of lost restrictions](bug-lost-restrictions.md).

**How it showed.** A firm lifted a pattern, made a backup, and excluded the pattern again. After a restore of the member directory, the agent issued tasks without it.

**Cause.** The tag covered the set of named patterns, which is the same for `lifted: acme` with and without a later line `acme`.

**Fix.** Each further line for a pattern has its own digest in the tag.

**Limit.** If the firm changes the `lifted:` line back instead, the restored file is identical to one in which it has just lifted the pattern.

**Test.** `TestRestoredDirectoryDoesNotLiftAPatternThatWasAddedAgain`.
