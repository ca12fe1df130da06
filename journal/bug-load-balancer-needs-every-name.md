# One missing DNS record kept the load balancer from starting

- **Found by** an independent model that tried other projects' public bug reports.
- **Shown:** HAProxy exited with "could not resolve address" after a coordinator had been deleted with its record.
- **Cause:** by default HAProxy resolves each name once, and a failure is fatal.
- **Fix:** `deploy/haproxy.cfg` resolves at run time, and keeps the last addresses through a DNS outage. It omits `init-addr libc`: a name from `/etc/hosts` would work at first, and be disabled later.
- **Test:** `TestLoadBalancerStartsAlthoughACoordinatorHasNoDNSRecord`.
