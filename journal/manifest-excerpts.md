# Members get only excerpts of manifests

A manifest lists the members that its round saved. Correlating that with a known text's score per round identified the
text's owner in 95% of cases with 4 members, and in 22% with 40.

## Decision

A coordinator gives a member only the signed excerpt that already existed for rounds above 512 updates. The other routes and the
caches serve sums, and the view has only the member's own state and the roster's size. `member evidence` stores the excerpts.

| Option | Result |
| --- | --- |
| A Merkle proof of inclusion | Rejected. It needs a new manifest format, a leaf's position reveals how many lower ids were saved, and the operator can invent the other leaves anyway. A signed excerpt names the manifest's digest, so a false one is evidence too |
| Keep the true `saved_weight` and `scale` | Rejected. They give the number of updates, or with unequal weights the set |
| Send only the factor | It reveals the least, but agents of 0.5.0 compute the factor from the two fields |
| Compute both fields from the factor | Chosen. 100,000 random manifests give the same float32 bits, and agents of 0.5.0 finish a run. Below the quorum and at the delta bound, the factor does not depend on the saved weight |
| A divisor that is independent of the saved set | Not built. It changes the learning of runs with unequal weights, and a heavy member's entries still stand out in the sum. The policy has `allow_unequal_weights` instead |

A member's `verify` can no longer recompute the scale. It checks that the factor lies between those of the whole roster and of the member
alone, which still detects a discarded round, but not a scale that is wrong by less than the saved share of the roster.

## Measurement

`python/benchmarks/owner_attack.py`, with real agents. Its members repeat their passages in every round, so it is stronger than the first attack.

| Run | Guessing | 0.5.0 | Now | With a reference passage, in both |
| --- | --- | --- | --- | --- |
| 4 members, each of 3 seeds | 33% | 100% | 33% | 100% |
| 40 members | 2.6% | 90% | 2.6% | 44% |
| 4 members, unequal weights that the attacker knows | 33% | 100% | 100% | 100% |
| 4 members, `quorum_percent=100` | 33% | not run | 33% | 62% |

With equal weights the excerpts are the same for every candidate, so the result is exactly that of guessing.

The wrong guess was that the list is the only signal. A text whose owner is known shows the rounds that saved that owner almost as well,
and no change of the protocol hides that while members get each round's sum. Only privacy noise or the exclusion of the text does.
