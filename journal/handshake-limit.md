# TLS handshakes against Raft's heartbeats

**Problem.** A test with 400 members once made no progress on two starved cores, while the replicas' streams timed out
([fault-testing.md](fault-testing.md)). Handshakes were suspected.

Running that test on two cores with its processes stopped for 80 to 95 ms of every 100 ms reproduced the stream timeouts and
elections. It did not reproduce the two minutes without progress. To isolate the cause, 1,000 clients connected at once
to a leader with `GOMAXPROCS=1`, while another read the view on an established connection. Each cell is the range of three
alternating runs on a busy machine, and of six without a limit.

| Server | Slowest read | The same with 10% of a core | Peers marked unreachable, with 10% of a core |
| --- | --- | --- | --- |
| No limit | 0.55 to 0.84 s | 2.3 to 3.5 s | 5 to 7 |
| One computing handshake per core | 0.37 to 0.58 s | 1.4 to 2.2 s | 0 to 4 |
| The same, yielding after the permit arrives | 0.15 to 0.25 s | 0.39 to 0.50 s | 0 |

The burst itself took the same time in all three, about 1 s and 10 s. The limit alone gained less than expected: Go runs a
goroutine that a channel wakes before any other, so the handshakes passed the core among themselves.

A permit is never held during I/O, so a stalled client blocks nobody. A replica's own new connection still queues with the
members'; a separate port for peers would avoid that, but changes every deployment.
