# `member check` missed a lost privacy ledger

**Finder.** An independent model that tested the member's side.

**Symptom.** It printed only `ok` for a member that could not train.

**Cause.** `RunChecks` called neither `checkCompleteness` nor `checkExclusions`.

**Fix.** It reports them as the failures `privacy` and `restrictions`. The trainer's preflight only logs those, because its flags can repair them.
A reviewing model found that the first version failed after a restore although the newest patterns were back, and offered a `confirmed:` line. Only the member's key verifies them, so the check now uses it.

**Test.** `TestCheckReportsLostExclusions`, `TestCheckAcceptsTheNewestExclusionsAfterARestore`, and the ledger test in `rollback_test.go`.
