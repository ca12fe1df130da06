# `"system"` was dropped without a report

- **Found by** an independent model that read the scans.
- **Shown:** beside the strings `"prompt"` and `"completion"`.
- **Cause:** that form has no system prompt.
- **Fix:** it is reported once per file. Training on it was rejected, because it may be metadata that no earlier release has sent.
- **Test:** `test_unused_system_prompt_is_reported_once`.
