# `bench` exited with an error after a clean report

**Found by** the model that ran the [round benchmarks](round-benchmarks.md) under `timeout 70`.

**How it showed.** Three runs had a clean report and an error status. Others reported a violation in their final checks.

**Cause.** A signal during the final checks cancelled their requests, which counted as a violation; that was reproduced. After the report there are three paths to an error status:
`timeout` returns 124 if it expires during the cleanup, whatever the command returns; a second signal ends the process; and a cleanup that fails to unmount or delete prints its cause.
The first was reproduced, and fits those runs, but their messages were not kept. The 1,692 retries of one [run with 4,000 members](linear-growth.md) remain unexplained; a retry is no error.

**Fix.** An interrupted benchmark says so and prints no report.

**Test.** `TestInterruptedFinalChecksOfBenchAreNoViolation`.
