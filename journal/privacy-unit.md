# The privacy unit

**Problem.** The noise is calibrated for one clipped gradient per contract. JSON lines without `contract`, and Chinese
drafts, gave up to 12. Grouping was transitive, so adding a blank form merged 19 units into one. Those 19 were 30
contracts with a similarity of 0.44, which a sketch of 128 values often estimated above 0.55.

| Option | Why not |
| --- | --- |
| One MinHash as the unit, a function of the text alone | It splits drafts of similarity 0.9 one time in ten. |
| Keep a contract's first assignment | The result depends on the order in which files arrive. |
| Representatives, with the passages of all drafts in the unit | A text between two representatives moves when one is removed, which changes two units. |

**Decision.** In order of decreasing length, a text is a representative unless it resembles an earlier one, and only
representatives are trained on. Removing any other text changes nothing. Removing a representative is local if its
successor resembles the remaining drafts and no other representative. The scan checks that, and private training is
refused otherwise. A seeded test compares this condition with regrouping after every removal. Sketches have 512 values.

| Data | Near-duplicates | Texts that link others |
| --- | --- | --- |
| CUAD, 510 contracts | 7 | 0 |
| 11,345 public legal texts | 1,145 (transitively 1,278) | 49 |

So a large collection is usually refused at first. Excluding the linking texts was the first remedy, but it exposed new
ones: 49, 20, 10, 7, 3, 3, 1 and 1. Excluding their whole groups took two attempts, of 240 and 16 files. Excluding the
groups without their representatives takes one, of 196 files that were not trained on anyway, so the error lists those.

**Limit.** Candidates come from 48 bands, with at most 16 per band, so whether a pair is compared can depend on other
contracts. A comparison of all pairs of the 10,054 representatives found one missed pair, at 0.551.
