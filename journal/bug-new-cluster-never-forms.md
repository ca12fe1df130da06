# A cluster that was created from another one's file never formed

**Found by** an independent model that tested the operator's commands.

**How it showed.** After a replacement, `cluster init --config previous/cluster.toml` succeeded, as after the theft of a signing key. All new coordinators stayed `recovering`, and `status` said that they were catching up.

**Cause.** A replacement sets `join` for every coordinator, and `cluster init` copied it.

**Fix.** `cluster init` clears `join` and `previous_address`, because new keys cannot join any cluster.

**Test.** `TestInitializationIgnoresTheReplacementOfAnotherCluster`.
