# `run update` continued a stopped run

**Found by** an independent model that checked a record of the members' requests, and by an independent model that tested the operator's commands.

**How it showed.** A run that was stopped in or after its last round could be extended, which cleared its result.

**Cause.** The state told a stopped run from a completed one only by its progress.

**Fix.** The stop is stored and logged, also for a finished run.

**Test.** `TestAStoppedRunCannotBeExtended`.
