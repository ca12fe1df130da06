# `add-aggregator` gave a removed aggregator a valid certificate again

**Found by** an independent model that tested the operator's commands.

**How it showed.** A removed aggregator that ran from the cluster directory merged updates again.

**Cause.** Its id was reused, and the process loaded the new certificate from that directory.

**Fix.** An id whose directory exists is skipped.

**Test.** `TestAddedAggregatorDoesNotGetTheDirectoryOfARemovedOne`.
