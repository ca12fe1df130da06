# `member evidence` covers only the newest run (open)

**Found by** an independent model that tested the member's side.

**How it showed.** Once the next run existed, `verify` showed no saved update of the member.

**Cause.** The command exports the run of the view, and an export has one run.

**Fix.** None was attempted, because it needs a new option to select the run.

**Test.** `TestMemberEvidenceCoversAnEarlierRun` is expected to fail.
