# One member's revocation failed every other request for the result

**Found by** an independent model that tested the cluster under faults. No release has this bug.

**How it showed.** The first member to request a run's result was revoked, or rotated its key, during the wait for evaluations. The other trainers then exited with
`the key was replaced or revoked during the request`, and so did `export`.

**Cause.** All requests to a replica share one recording of the result. It inherited the first request's context, with the key that every command is checked against.

**Fix.** The recording has a context of its own. No other shared call executes a command.

**Test.** `TestRevocationOfTheFirstRequesterFailsNoOtherRequestForTheResult`.
