# A concurrent renewal wrote node.toml from the earlier cluster file

**Found by** an independent model that checked the [lock of the cluster file](bug-concurrent-changes-of-cluster-file.md).

**How it showed.** `cluster renew` and `replace-coordinator` ran together and both succeeded. The other coordinators' `node.toml` still listed the replaced one.

**Cause.** `renew` only reads the cluster file, so it took no lock, but it writes every node's configuration from what it has read.

**Fix.** It holds the same lock, and is refused if the file has changed since it was read.

**Test.** `TestRenewalWritesNoOutdatedNodeConfiguration`.
