# Members got the result of a restored run

**Found by** an independent model that tested the operator's commands.

**How it showed.** After `cluster restore`, an agent was told the backup's older version, and its trainer exited at `run continue`.

**Cause.** Only the download routes hid a restored run.

**Fix.** The authorization of every member request does.

**Test.** `TestEveryMemberRouteHidesARestoredRun`.
