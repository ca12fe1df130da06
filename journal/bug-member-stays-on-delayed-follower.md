# Members stayed on a follower with a delayed link to its peers

**Found by** an independent model that checked a record of clients' requests against the promises.

**How it showed.** With rounds of 1.1 s and a round trip of 600 ms between one follower and its peers, its members missed 15 to 84 consecutive rounds and reported their own link as too slow.

**Cause.** Each read on that follower waits for a barrier. The agent measured only the transfer of bodies, which was fast.

**Fix.** It also compares the wait for a download's header, less 300 ms, with the time that its body may take. Caches are exempt, because their first response waits for the origin.
In two runs of the same case, the members of that follower missed at most 10 and 6 rounds before they left it. With the later correction for streams, they missed 9 to 13 in one run,
so rounds of a second can still exceed the guarantee once.

**Rejected.** Adding the wait to the bodies' backlog without the download's size gave 6 missed rounds in one run. By reading, it would leave a coordinator that sends a large delta 3 s late but fast.
A reviewing model showed that for weights and delta prefixes, which have no `Content-Length`. The wait is therefore recorded when the body is closed, with at least the bytes read.

**Cost.** A member whose own round trip exceeds 300 ms can try each coordinator once a minute if the deltas are small, as one with a slow link does.

**Test.** `TestMemberLeavesACoordinatorThatDelaysItsDownloads` and `TestMemberStaysOnACoordinatorThatSendsALargeStreamLateButFast`.
