# `status` called every run on coordinators up to 0.3.0 damaged

**Found by** an independent model that tested the operator's commands.

**How it showed.** A healthy run had "Result version 0, because the last version is clearly worse".

**Cause.** Those releases send no `result_version`, which decoded as 0.

**Fix.** An absent `result_version` decodes as the last version.

**Test.** `TestStatusWithoutAResultVersionHasTheLastVersionAsItsResult`.
