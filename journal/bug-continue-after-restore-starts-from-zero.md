# After a restore, `run continue` could discard all training

- **Found by** an independent model that tested the operator's commands.
- **Symptom:** if most members had reported no loss, it warned and started from version 0. The guide says that it asks for a version.
- **Cause:** it refused only an unconfirmed best version, and that run had none.
- **Fix:** it refuses every undecided result of a restored run, whose members never had their vote. After a real vote, the documented fallback stays.
- **Test:** `TestContinueAsksForAVersionOfARestoredRunWithoutLosses`.
