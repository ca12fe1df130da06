# A failed `cluster init` deleted a link that it had not created

**Found by** an independent model that checked the last fixes.

**How it showed.** With `authority/` offline and `operator` a link to an unmounted volume, the command failed and deleted the link. Its repetition then replaced the certificates in the cluster directory.

**Cause.** The check for an existing cluster followed the link, so the [cleanup](bug-failed-init-cannot-be-repeated.md) took it for its own directory.

**Fix.** A link counts as an existing cluster.

**Test.** `TestInitializationKeepsALinkToAnUnmountedOperatorDirectory`.
