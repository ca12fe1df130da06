# Changing the state machine's rules during a run

**Problem.** Reservations turn some saves into refusals. A new replica that applied them to a log of 0.1.0 would lose
saved updates, and a 0.1.0 replica drops unknown fields without notice.

| Option | Flaw |
| --- | --- |
| New rules for new runs only | a new leader could still create a run beside old replicas; revocation belongs to no run |
| A version in each command | an old replica stops at the first new entry, which costs the quorum in mid-upgrade |
| An operator command after the upgrade | forgotten, it leaves the fixes off |
| **The leader commits one entry once every replica reports the new version** | chosen |

The cost is that the old order stays in the code, and that one coordinator that is down blocks the switch.

Twenty random logs of 1,000 steps from the 0.1.0 state machine replayed to byte-identical snapshots after every entry;
a shorter one is a test. A run of the 0.1.0 load generator with three 0.1.0 agents passed its history check while the three
coordinators were upgraded in turn: 102 rounds, no violation, and no member missed two rounds in a row.
