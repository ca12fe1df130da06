# One address for the members

**Problem.** A firm's firewall often admits one host on port 443, and a load balancer cannot present a client certificate for its health check.
The client fails over by address, and every node demanded a certificate in the handshake.

| Option | Outcome |
| --- | --- |
| Route by the TLS server name, with one name per node | Keeps every rule of the client, and works without a change. But it needs a balancer that reads the name, and the firewall still sees several hosts |
| Any coordinator splices a connection to the node that its server name requests | Not built: two thirds of the members' bytes would cross a second link, through a proxy that authenticates nobody |
| **`member_address`: invitations and views list only the balancer** | Chosen. It needs no change of the client, so it does not depend on the members' release |

With one address, the only way to another replica is a new connection. A stall already closes the idle connections. A replica without a quorum answers promptly,
so the client would have kept its connection to it; such a refusal now has `Connection: close`. A busy refusal has not, because a handshake adds load.

**Cost.** A member cannot leave a coordinator that is slow but answers, and an interrupted upload starts again if it reaches another replica.
The test through HAProxy kills the leader and pauses the next one, and every member is saved in both rounds. Round times through a balancer were not measured.

**Health checks.** The handshake now only requests a certificate. One gate in the server refuses every request without one, apart from `/healthz` and `/readyz`, so no route can
forget the case. A new role for such clients was rejected: several checks read "neither no role nor a member" as "issued by the authority".
