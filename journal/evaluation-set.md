# A frozen evaluation set

## Problem

Release 0.5.0 gave every contract a side, and tried to give each later draft the side of its contract, by its path, by the sketches of
removed contracts and by ratios of distances. Five tests of those rules were expected failures. A split by contract also left
held-out passages that a different contract repeats.

## Options

| Option | Verdict |
| --- | --- |
| More rules for matching drafts | Each fix had moved the failure to another kind of draft |
| Drop each training passage that shares half of its sequences with the set | One held-out form would remove all its instances from training. Not built |
| Never add to the set | A firm that exports its contracts again, with a signature line, would lose its vote on the result. Not built |
| **Choose the set once, and compare with the index of the exclusions** | Chosen. A set of fewer than two contracts is refilled from text that was never trained on |

The table counts the held-out passages that have half of their five-word sequences in the training passages. "Rare" counts only
sequences that at most three training passages have, and so omits standard clauses.

| Corpus | Split | Training passages | Held out | Dropped | Repeated | Repeated, rare |
| --- | --- | --- | --- | --- | --- | --- |
| CUAD | By contract | 6,302 | 405 | 0 | 59 | 17 |
| CUAD | Frozen | 6,048 | 405 | 254 | 12 | 0 |
| 11,345 legal documents | By contract | 79,040 | 4,029 | 0 | 1,915 | 126 |
| 11,345 legal documents | Frozen | 78,133 | 2,048 | 2,889 | 655 | 10 |

Common text stays on both sides, as it would be in any new contract. Unlike for an exclusion, it needs no ratio to the rarest
part, and later contracts can make text common: otherwise a held-out blank form would withhold all its future instances.

**Wrong guess:** that suffices for templates. Generated contracts combine a few variants of each clause, and a variant that fewer than 16 have is not common.
Of ten corpora with 100 such contracts, eight lost 22 or more from training, or all and therefore their set. If over a tenth of the contracts overlap
the set, only its near-duplicates are now dropped. That also applies to many drafts of one held-out contract: six with 8% of their words changed, added to 40 contracts,
were all trained on. A higher threshold cannot separate the cases, because such a draft shares 0.53 to 0.62 of its fingerprints, and the median generated contract 0.35 to 0.54.
The rest of the collection separates them: with templates, most contracts overlap the set before common text is removed. The exception now needs that too, and 6 or 12 such drafts are all dropped.

The five expected failures now pass. One case remains: among forms whose contracts have 62 words of their own, a draft with every twentieth
word changed was trained on for 1 of 38 held-out contracts. If only the form's words were changed, none was.
