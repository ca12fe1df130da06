# The load balancer's example ignores /etc/hosts

- **Found by** an independent model that tested the fixes of the scores and the status.
- **Shown:** with names only in that file, no member could join.
- **Cause:** `init-addr none`, which [another fix](bug-load-balancer-needs-every-name.md) needs.
- **Fix:** none. With `libc`, such a server works at first and is disabled later, which is worse. The file states the limit, and existing copies of it are unaffected.
- **Test:** none.
