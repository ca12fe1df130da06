# Supervising real processes

**Problem.** `cluster up`, the benchmark and dozens of concurrent tests start nodes whose addresses must be known in
advance, and must survive a node's restart. No child may outlive its parent.

| Port choice | Failure | Verdict |
| --- | --- | --- |
| Bind port 0, close, pass the number on | The port is ephemeral, so any outbound connection can take it while the node is down | rejected |
| A random 127.x.y.z address per cluster | Linux only | rejected |
| Lock files | They need a shared directory and outlive a killed test | rejected |
| **A port below 32768, with the UDP port of the same number held as the reservation** | None seen | chosen |

The kernel releases the reservation when the process dies, and the TCP port stays free for the node.

**Children die with the parent through a pipe on standard input.** `Pdeathsig` is Linux-only and fires when the forking
*thread* ends, which Go does not promise to keep. A test kills `cluster up` with SIGKILL and rebinds every port.

**Bug: a second `cluster up` could report success.** Its children exited on the bound ports, but the health check was
answered by the first cluster's nodes, and whichever came first decided. The test passed by that luck. The supervisor now
locks the cluster directory.

**Bug: `cluster wait` could return during a replacement.** A learner that has caught up answers reads before it votes.
The check now also compares each replica's peers with the cluster file.

**Bug: `status` advised restarting a removed aggregator** for the ten minutes that coordinators remember it. The test had
passed only by checking before the heartbeat timed out; it now waits for that. `status` drops a silent aggregator that the
cluster file does not list. The status page has no cluster file and still shows it for that time.

**The restart marker is never inside the node's directory.** A default of `DIRECTORY/runtime` would be simplest, but an
operator who restores the whole directory would restore a marker that vouches for the old log. It lives in systemd's
runtime directory, or in the temporary directory.
