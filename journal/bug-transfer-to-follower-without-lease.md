# A leader with a failed disk kept choosing a successor that could not hear it

**Found by** an independent model that read the replication's code, and then shown in the simulation.

**Cause.** A follower without a lease refuses the leader's messages, but its own health messages arrive. With the longest log and the lowest id it was chosen every time, and proposals wait during a transfer.

**Fix.** A successor must report that it hears the leader.

**Test.** `TestLeadershipIsNotTransferredToFollowerThatHearsNoLeader` fails without the fix.
