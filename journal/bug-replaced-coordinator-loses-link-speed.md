# A coordinator's successor lost its `link_mbit`

- **Found by** an independent model that tested the operator's commands.
- **Symptom:** after `cluster replace-coordinator`, the new entry had no `link_mbit`. Since servers pace their transfers, it then sends at 1,000 Mbit/s into a slower link.
- **Cause:** the entry was built from the command's flags alone.
- **Fix:** it keeps the old value. `proxy` and the directories belong to the old machine, and are not kept; the guide says so.
- **Test:** `TestReplacedCoordinatorPassesOnItsLinkSpeed`.
