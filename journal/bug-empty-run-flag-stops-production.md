# `run stop --run ""` stopped the production run

- **Found by** an independent model that tested the operator's tools.
- **Shown:** with an unset shell variable, production ended permanently.
- **Cause:** an empty selector means the production run.
- **Fix:** the operator's commands refuse an empty `--run`.
- **Test:** `TestEmptyRunFlagDoesNotSelectTheProductionRun`.
