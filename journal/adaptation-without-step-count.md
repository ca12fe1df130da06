# Adaptation without a step count reported the opposite comparison

**Finder.** An independent model that tested the member's side.

**Symptom.** After `member/training.json` was lost, `sparsemerge-adapt` trained alone for 2 steps instead of 171, and reported that as the comparison.

**Cause.** `install_adapter` replaced the record in `adapter/` by an empty one of the same run, and the command accepted a record without steps.

**Fix.** `install_adapter` keeps the record of the same run that has more steps. Without `--skip-alone`, the command refuses a record without steps.
With that flag, such a record still gives an adaptation of one step.

**Test.** `python/tests/test_lost_run_record.py`.
