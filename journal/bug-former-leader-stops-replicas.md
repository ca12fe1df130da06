# A leader from before a restore could stop the restored coordinators

**Found by** an independent model that read the replication's changes, and then shown in the simulation.

**Cause.** A replica exited on the first heartbeat from another formation. A paused leader sends heartbeats for a second after it resumes.

**Fix.** The replica exits only if the logs of a majority contradict its own, which holds for every current leader.

**Test.** `TestLeaderOfEarlierFormationStopsNoCurrentReplica` fails without the fix.
