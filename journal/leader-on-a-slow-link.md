# A leader on a slow link keeps leading

**Found by** an independent model that checked a record of clients' requests against the promises.

**How it showed.** With the leader's link limited to 1 Mbit/s, the cluster published 3 versions in 60 s, against 117 with a follower's link limited. Nothing was lost.

**Cause.** Only a link that fails or delivers nothing for 5 s moves the leadership.

**Decision.** No change, and none was attempted. The link is far below the bandwidth that the operator guide requires, and comparing throughputs risks elections under ordinary load.
`TestSlowBlobLinksDoNotCountAsFailing` guards against those, `TestLeaderOnASlowLinkIsReplaced` is expected to fail, and the README has the remedy.

**The rest of that check** found no violation in about 2,300 faults, 10,007 versions and 112,204 receipts. It did not cover clock steps, delays or packet loss.
It left one lead from reading: in a private run with a duration, a change of `training_seconds` during a last round that closes empty may add rounds after the budget is spent.
