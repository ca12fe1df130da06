# With contract counts as weights, an absent large firm stalled the run

**Found by** an independent model that tested rounds with hostile members.

**How it showed.** Five of six members trained, and 36 of 36 rounds were empty.

**Cause.** The step followed the median weight of the whole roster, at which the two small firms sent too few entries to count.

**Fix.** The step follows the median weight, or the weight that `minimum_updates` members in contact reach if that is less. Weights are not
self-reported, so this applies in every round and needs no empty one first.

**Test.** `TestSmallFirmsAreSavedWhileALargeFirmIsAbsent`.
