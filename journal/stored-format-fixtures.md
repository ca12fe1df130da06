# Fixtures of the stored formats

**Problem.** Every other test reads what the same build wrote, so a changed format passes them all and then fails on a
user's disk. A stored cluster also holds two things that a test cannot keep: certificates, which expire, and the
coordinators' addresses, which are part of the replicated membership.

| Option | Verdict |
| --- | --- |
| Decode each file in its package's test | Does not show that the files together continue a run. Not built |
| Store the whole cluster, and shift the clock with `SPARSEMERGE_CLOCK_OFFSET` | Solves the expiry, but needs the stored ports to be free. Not built |
| Rewrite the addresses in the stored log | The test would no longer open the bytes that the release wrote. Not built |
| **Keep only the signing key, issue new certificates, and route a stored `.test` address through a CONNECT proxy** | Chosen. It uses only the product's `listen` setting and `HTTPS_PROXY` |

The archive has one coordinator, so it covers no message between replicas of different releases. A coordinator takes a
snapshot after 2,048 entries and has no setting for that, so the writer changes a weight 2,048 times. That also produces
audit archives. The result is a 250 kB zip file.

**Can the test fail?** A build with another version of the audit archive failed in the restored cluster's `audit`. A build
with another JSON key for the agent's outbox never closed the open round. The unchanged build passes with its clock 40
years ahead and 2 years behind.

The test compares digests of what was stored, but not of the versions that follow, because a later release may change
the learning recipe. `sparsemerge verify` checks those versions instead.
