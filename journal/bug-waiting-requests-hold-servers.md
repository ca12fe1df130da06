# Four kinds of request held a server's resources without a bound

Independent models found them by reading the core and the agent's fixes.

| Shown | Fix | Test |
| --- | --- | --- |
| Any number of a member's uploads waited behind its pending one, until the round closed | Only the newest waits; the others get `incomplete_upload` | `TestOnlyTheNewestUploadWaitsBehindAPendingOne` |
| A connection without a request counted against the members' limit for 20 s | After 3 s it counts as idle, so a new one replaces it | `TestConnectionsWithoutARequestMakeRoomForMembers` |
| `Sparsemerge-Upload` kept the handler of any route after a disconnection | A member resumes only updates, and an aggregator nothing | `TestOnlyAMembersUpdateAndTrustedPeersOutlastADisconnection` |
| The delay after a member's refusals outlasted its request | It ends with the request; nothing has been refused by then | `TestUploadDelayEndsWithItsRequest` |

A flood that renews its connections every 3 s still needs a firewall.
