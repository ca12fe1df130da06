# A rotation could install a key that had leaked

**Found by** an independent model that tested the member agent, by reading.

**How it showed.** `member.key.pending` of a failed command became the key at the next rotation or join, also if a backup with both keys had leaked in between.

**Cause.** The file was always reused, so that a lost response could not lose the key.

**Fix.** It is reused only if the cluster already accepts it, and is otherwise replaced.

**Test.** `TestPendingKeyOfAFailedCommandIsNotReused`.
