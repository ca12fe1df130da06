# Ready members that sent nothing kept two of three rounds empty

An independent model that tested the round policy found it before the release. Of 20 members, 3 were away, 8 were ready but never sent, 1 reported a large magnitude, and 8 honest ones had residuals far below the recipe's estimate.
11 of 16 rounds were empty, and waited for their deadline. 0.6.0 had none, unless the silent members had first sent one large report.

**Cause.** A missing report limits nothing, so the silent members cancelled the limit of the step that follows an empty round. Repeated coarse rounds then refined the step, but each saved round ended the refinement.

**Fix.** A saved round keeps the refinement while it is needed: without it, most of the present members that have reported would send nearly empty updates, and the others are fewer than `minimum_updates` (`needsRefinement`).
Only coarse rounds start or deepen a refinement, as before, and the bounds do not depend on it.

**Cost.** A minority that has caused coarse rounds while too few honest members trained keeps the finer step until `minimum_updates` present members, or half of those that have reported, need none. Before, it had to empty two rounds for each such round.

| Other option | Result |
| --- | --- |
| The limit ignores members that have left the quorum | A minority lowered the step eightfold before the honest members had begun, without any coarse round |
| An empty round does not wait for silent members | Not built: it shortens the empty rounds without ending them, and a minority could close rounds before slow honest members send |

**Left.** The first rounds are still empty: three with residuals 500 times below the estimate. Silent members with a large report count until they leave the quorum, which takes two saved rounds that reach their deadline. If they are too few for that, rounds stay empty in turns (`TestSilentMembersWithALargeReportEmptyNoRoundWhileTheyStayInTheQuorum`, an expected failure).

**Tests.** `TestReadyMembersWithoutAReportEmptyNoRound`, `TestARefinementEndsOnceEnoughHonestMembersReport`.
