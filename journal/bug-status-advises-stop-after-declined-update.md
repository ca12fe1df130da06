# `status` advised a permanent stop for a reversible refusal

- **Found by** an independent model that tested the operator's commands.
- **Symptom:** after a `run update` that every member declined, `status` advised `run stop`. Undoing the update continues the run.
- **Cause:** the message took declining members for ones that have left for good.
- **Fix:** while any member only declines, it advises another update, or a change of the members' policies.
- **Test:** `TestStoppingIsNotAdvisedWhileMembersOnlyDecline`.
