# A silent coordinator slowed every step of a command

- **Found by** an independent model that checked its record of requests under faults.
- **Shown:** while one follower was paused, `run continue` took up to 18 s.
- **Cause:** each step read the run from the status, whose coordinator first waits 2 s for the reports of all servers.
  That the operator's client tries the silent coordinator again was a wrong guess: it stays with one that answers.
- **Fix:** steps that need only the replicated state ask for that, with `state_only`. A coordinator of an earlier release ignores the parameter.

  | Seconds, three runs each on loopback | Before | After |
  | --- | --- | --- |
  | `run continue` | 18.1, 16.1, 16.2 | 2.1, 4.1, 4.1 |
  | `run pause` | 4.0, 6.0, 4.0 | 0.0, 0.0, 0.0 |
  | `export` | 4.1, 4.1, 4.2 | 2.0, 2.0, 4.1 |
  | `cluster revoke`, which is unchanged | 7.1, 9.1, 7.1 | 9.1, 9.1, 9.1 |

  The first request still costs 2 s if it goes to the silent coordinator, and so does the end of a download's lease.
- **Test:** `TestRunCommandsRequestNoReportsOfOtherServers`.

**Not changed.** With a cut between the leader and a follower, and another between the operator and one of the other two, `cluster revoke` and `cluster rotate-key` time out although a quorum exists.
By the code, each needs its own answer from a majority, after a read barrier, and the operator then reaches only one coordinator that passes it.
A relayed answer could come from the coordinator that is being revoked. The errors now name that requirement.
