# A repeated `run continue` stopped the run that it had created

**Found by** an independent model that tested the operator's commands, by reading.

**How it showed.** After exit code 3, a repeat selected the newest run, which the first attempt had created, stopped it and started a third.

**Cause.** The command names its run only as the newest.

**Fix.** The cluster directory records the continued run until the command has reported its successor. A repeat with the same name and settings reports that successor if it is still active.

**Cost.** A new stored format, version 1.

**Test.** `TestRepeatedContinueStartsNoFurtherRun`, which writes the record instead of losing a response.
