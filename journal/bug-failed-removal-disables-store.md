# An unfinished removal left a store unused, without a warning

- **Found by** an independent model that tested the operator's tools.
- **Shown:** 60 s after `remove-aggregator` had timed out, the store had no payloads, and `status` no warning.
- **Cause:** `status` warned only until the store was drained.
- **Fix:** the warning `store_leaving` names the command to repeat.
- **Test:** `TestEachConditionHasOneWarning`.
