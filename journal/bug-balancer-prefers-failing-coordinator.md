# The load balancer sent every retry to the coordinator that failed

- **Found by** an independent model that tested the cluster under faults.
- **Shown:** one follower lost its links to the stores. Behind `deploy/haproxy.cfg`, 20 agents got 23 to 28 versions in 90 s instead of 85, and a member missed up to 22 rounds in a row.
- **Cause:** a coordinator closes the connection with such a refusal, so that the member reaches another one. It then has the fewest connections, and `balance leastconn` selects it again.
- **Fix:** `balance roundrobin`. The finder measured 83 and 85 versions with it.
- **Cost:** a restarted coordinator gets a third of the new connections instead of all, so the load evens out more slowly. That was not measured.
- **Not changed:** `/readyz` ignores the stores. If all stores were down, it would otherwise take every coordinator out of the balancer.
- **Test:** `TestLoadBalancerDoesNotPreferTheCoordinatorThatLosesItsConnections`.
