# Running members counted as absent after an outage, and the wrong version became final

**Found by** an independent model that tested the core under outages.

**How it showed.** One coordinator was silent and another down for 33 s while the trainers evaluated the last version. 15 s after the first request, the result became final without
five of six reports: version 8 of 15 in a healthy run, and the damaged version 20 in another. 6 of 9 runs, and also on 0.4.0.

**Cause.** A call's stall timeout doubles up to 60 s. Without a quorum the live replicas refuse at once, so every call of an agent spent the outage at the silent one, and stayed there
after it. The result awaits a member for 15 s. Uploads, marks and downloads waited in the same way. Each refusing replica also cost a pause of up to 4.5 s.

**Fix.** An attempt with a raised timeout that has been silent for 2 s searches the replicas with view requests, and moves to one that answers within the first timeout. On a slow link
none does, so the timeout still grows. A request with a body stops searching at its first heartbeat, because an upload cannot resume. The long pause comes once per pass over the replicas.

A first version also searched until a download's response began. It starved a member whose link passes views but delays large TLS records, and `TestMemberReturnsSoonAfterItsLinkHasRecovered`
failed. A GET other than a view now stops searching once it has a connection.

Agents of 0.4.0 do not search. So after an outage, the timeouts of the wait for evaluations stand still for as long as their stall timeouts can last, unless some replica has kept serving.

| Option, rejected by reasoning | Why |
| --- | --- |
| Reset the timeout when any replica refuses | It does nothing if the member's link, or the cluster's, was silent. A near replica without a quorum would keep a slow link from ever reaching the others |
| Cap the timeout of small requests | A link with longer delays never connects |
| Await every member for over a minute | Each `export` with stopped trainers waits that long, and members still miss rounds after an outage |

**Cost.** After an outage, a result whose trainers are down takes up to one more minute, or two with five coordinators. During an outage an agent makes one more view request per replica
every few seconds, with a new handshake beside a silent replica, and repeats a refused call once per replica instead of once in about 3 s. The peer state has one more optional field.

**Not fixed.** If the coordinators keep their quorum but are unreachable, they see no outage. That affected all agents, and has [its own fix](bug-silence-ends-evaluation-wait.md).
Operator commands have an attempt limit and do not search, which only delays them.

**Test.** `TestCallsSucceedSoonAfterAnOutageOfAnyLength`, `TestResultAwaitsAMemberThatReturnsLateFromAnOutage`, `TestReconnectionOutlastsTheStallTimeoutsOfAnOutage`. For slow links:
`TestStallTimeoutGrowsOnASlowLinkBesideAReplicaThatRefusesQuickly`, `TestSlowDownloadKeepsItsStallTimeoutAlthoughViewsAreFast`, `TestRequestWithABodyKeepsItsStallTimeoutAfterAHeartbeat`.
