# `export` named an outdated best version

**Found by** an independent model that tested the operator's commands.

**How it showed.** After waiting for the reports of version 5, `export` wrote that version, but said that the best was 4 and that too few members had evaluated 5.

**Cause.** It read the run's status before the wait.

**Fix.** It reads the status again after the wait.

**Test.** `TestExportDescribesTheReportsThatItHasAwaited`.
