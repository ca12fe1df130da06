# Uninformed nodes obey revoked coordinators, and three coordinators wait after a reboot

**Found by** the developers, and listed as known limits. This is a second attempt at each.

**A revoked and uninformed majority: no fix is possible.** The argument in [revocation.md](revocation.md#what-cannot-be-achieved) was checked by
another model and holds. It assumes that a majority must serve without any outside party. `TestUninformedReplicaDoesNotObeyRevokedMajority` is expected to fail.
A third review agreed. Signatures do not help, because the node lacks a message and none is forged. It found that the bound on such majorities [ignored learners](bug-learner-confirms-lease.md).

**A revoked coordinator during an override: fixed.** That argument does not cover an override, because the operator is an informed
outside party. The command now sends the revocations that are stored in the cluster directory, and the coordinator applies them before it gives up its lease.
`TestOverrideBringsTheRevocations` fails without that. The leader revokes replaced coordinators itself, so the directory learns of those only from `cluster wait`. Deriving them
from the ids that `cluster.toml` lacks was rejected: the voter of an unfinished replacement is among those, and may hold the only copy of saved updates.

**False revocations: [fixed](bug-false-revocations.md).**

**Three coordinators with one down, after an unannounced reboot: no safe fix is possible.** Let A be down, B rebooted and C running. In one history B's disk is current.
In another, A and B committed an update that C never received, and B's disk was then rolled back to a copy from before it. B and C have the same disks and
memory in both, so they act alike, and continuing loses the update in the second. Telling them apart needs state that survives a reboot and cannot be rolled back,
and that is written before each acknowledgement: a fourth machine, or a hardware counter. Waiting for C before each acknowledgement would instead end the tolerance
of one failure. `TestThreeVotersWithOneDownSurviveReboot` is expected to fail.

## Independent check of the two arguments

A model that wrote neither argument checked both by reasoning, and compared their assumptions with the code.

**The revoked majority: the argument holds** for a node that nobody has informed since the revocation. The revoked coordinators keep their keys,
so they can reproduce a history without a revocation, in which a majority must serve. It does not cover a node that is installed later,
because the operator can inform it through its directory. New coordinators were informed; [new aggregators were not](bug-new-aggregator-lacks-revocations.md).

**The reboot: the argument holds for a crash or power loss,** if an old disk beside one unreachable coordinator must lose nothing.

- It also holds if C was the leader. C cannot tell B's reboot from a partition in which A and B held an election.
- B and C could agree to exclude A while it is down. A and B, a majority, could then not serve once A returns and C fails.

It does not cover an orderly reboot. Before it stops, B could give its last write id to C alone, and delete its marker. Each later start
would need an answer from C, which would confirm that id only once, so the second history could not occur. This was not built. SIGTERM does not tell a reboot from a
restart, so a plain restart would also depend on C, and would wait where it now continues. Avoiding that needs a new command that announces the reboot.
