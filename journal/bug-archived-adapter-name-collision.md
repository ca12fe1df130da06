# A restored `adapter` stopped every later delivery

**Found by** an independent model that tested the member's programs.

**How it showed.** After an earlier result was copied from `adapters` to `adapter` with its times, each start exited with `Directory not empty`, and trained in no later run.

**Cause.** The archive's name consists of the modification time, the run and the version, which such a copy shares with its original.

**Fix.** A name that exists gets the first free suffix from `.2` on. Nothing is deleted, because the copy may have been changed.

**Test.** `test_restored_copy_of_an_archived_adapter_is_archived_again`.
