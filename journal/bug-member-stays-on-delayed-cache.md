# A delayed follower still cost members over 10 rounds, mostly through a download cache

**Found by** the developer of the [first fix](bug-member-stays-on-delayed-follower.md).

**How it showed.** With rounds of 1.1 s and a round trip of 600 ms between one follower and its peers, a member missed up to 18 consecutive rounds, in some runs until the delay ended.

**Cause.** The agent did not measure three waits: for a manifest, for a cache's header, and for a cache's `gone`. A cache asks its origin before each response, and that can be the delayed follower.
A member that was behind waited 1.2 s for that refusal before each delta, so it never caught up, although it had left the follower.

**Fix.** All three count like the wait for a download's header.

| Measured waits | Runs with 10 or more missed rounds | Longest miss |
| --- | --- | --- |
| None of the three | 4 of 14 | 18 |
| Manifests | 1 of 4 | 21 |
| Manifests and a cache's headers | 4 of 31 | 25 |
| All three | 0 of 32 | 5 |

Up to eight clusters shared six cores. The delay lasted 35 s. It began after 20 s, or after 8 s in the last 48 runs.

**Cost.** A member whose own round trip exceeds 300 ms can avoid its cache for a minute at a time, and tries another coordinator sooner. An aggregator still stays on a delayed origin.

**Tests.** `TestMemberLeavesACoordinatorThatDelaysItsManifests` and `TestMemberLeavesACacheThatDelaysItsResponses`.
