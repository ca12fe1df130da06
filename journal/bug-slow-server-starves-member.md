# One congested server kept its members out of the run

**Found by** an independent model that tested the member agent.

**How it showed.** With one aggregator at 0.25 Mbit/s, its member was saved in 6 of 47 rounds and blamed its own link. A congested coordinator did the same.

**Cause.** Only an error or silence made the client leave a server.

**Fix.** The view names `slowest_link_mbit`. The client adds up how far each server's transfers are behind 0.9 of it, per direction, and leaves the server
at 2 s, which is the stall timeout for a speed of 0. It avoids that server for a minute. A coordinator is left only for one that is untried or was twice as fast,
so a member whose own link is slow, or whose other coordinators are dead, does not switch without end. In the original case the longest gap is now 1 round.

**Rejected.** A minimum speed from the delta's size and the round's length: in blocking rounds a download that takes 0.8 of a round already starves the member.

**Cost.** One more field in the view. A member below `slowest_link_mbit` reconnects to each coordinator once a minute. A slow server costs its members 2 s a minute.

**Test.** `internal/client/speed_test.go`.
