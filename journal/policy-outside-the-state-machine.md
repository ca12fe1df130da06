# Deciding rounds outside the state machine

**Problem.** Every replica derived the roster, the weights and the reservations, so three releases left three sets of rules. The plan was
computed by the leader from another roster than the one that the replicas then formed: members whose suspension ended were missing from it.
The check for "the current format" compared with the newest version, so the next version would have replayed 0.3.0 logs under the rules of 0.2.0.

| Option | Result |
| --- | --- |
| Open each round with its own log entry | not built: a second commit and a second view for every member in each round, and a run that shows `waiting` in between |
| Plan on a full copy of the state | not built: the copy grows with the audit log and the manifests |
| **Plan on a copy of the run with the new version, and put the round into the publication** | chosen |

An entry can overtake the decision. The state machine then publishes without opening, and the leader decides again. Expiry is a flag of the
tick, so the state machine has no rule for it; it only records when the quorum had arrived. The four fields of the old expiry became one
formula. Its grace time no longer asks whether an awaited member's last reservation expired, which did not change the worst case.

**During a rolling upgrade** a new leader proposes only the plan, computed for the weights that the old rules give. Opening no round until
the upgrade would have been shorter, but one coordinator that is down would then halt the run. Only a state of 0.1.0 waits, because
its replicas would drop the bounds of the plan.

**Checks.** Twenty random logs of 2,000 entries from the 0.3.0 state machine replay to identical snapshots after every entry, apart from two fields
that nothing reads any more. One of 1,000 entries is a test, as is the log of a 0.3.0 cluster with 14 members, among them a hostile, a delaying and
two intermittent ones (773 entries).

The regression pause, the retention and the audit records of weight limits are still derived by each replica.
