# Two commands overwrote each other's change of cluster.toml

**Found by** an independent model that tested the operator's commands.

**How it showed.** `replace-coordinator` beside `add-aggregator`, or two `add-aggregator`, both succeeded, but the file kept one change. Later commands did not know the other node.

**Cause.** Each command read, changed and wrote the file without a lock, two of them across a request to the cluster.

**Fix.** The three commands that write the file hold a lock from the read to the write. A second command is refused before it changes anything.

**Test.** `TestConcurrentChangeOfTheClusterFileIsRefused`.
