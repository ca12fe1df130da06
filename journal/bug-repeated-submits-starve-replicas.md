# Repeated submits kept starved replicas from recovering

- **Found by** `TestConcurrentSubmitsReachEveryReplicaOnce`, which timed out on a loaded machine. Six copies on one core failed 6 of 6 times with five voters.
- **Cause:** each repetition of a submit offered its blob again, and an offer occupies a connection until the peer has the blob. The new connections' handshakes delayed the heartbeats, which ended further submits and transfers.
- **Fix:** a repetition joins the open offer. The same copies then take 10 to 32 s. Handshakes are still half of their CPU time.
- **Test:** `TestRepeatedDistributionOpensOneOfferForEachPeer`.
