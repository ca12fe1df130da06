# A trickle of late updates delayed the substitutes

An independent model that tested the rounds found it. 15 of 40 members held each round for 1.5 timeouts.

**Cause.** One update per interval counted as congestion, and so did a silent minority that was most of the selection.

**Fix.** The flow must reach a third of the peak rate that the servers have shown in the round, and most updates count as missing only if substitutes could not complete the quorum. A minority that keeps up that rate still delays the call until it has no updates left. The configured `link_mbit` was rejected as the reference: servers that are slower than their default would get substitutes during an overload.

**Test.** `TestATrickleOfLateUpdatesDelaysNoSubstitutes`. See also [two-sets-of-members.md](two-sets-of-members.md).
