# An aggregator could forge sums that kept the checksum

**Found by** a reading of the threat model, which stated it as a limit.

**How it showed.** A search over pairs of indices finds four changes that keep the public checksum, and the merge accepted them.

**Cause.** The hashes were public.

**Fix.** The coordinators derive the hashes from their signing key. A round records at its opening whether it uses them, because a replica of 0.4.0
may have validated some of its updates.

**Cost.** Each upload generates one random number for each stripe.

**Test.** `TestSumsThatAreForgedForThePublicChecksumAreNotPublished` and `TestASavedUpdateHasAChecksumThatNoAggregatorCanCompute`.
