# A draft from a shared form got the other side than its contract

**Found by** an independent model that checked the corrections of the restore, the held-out split and the PDF reader.

**How it showed.** Among contracts with a similarity near 0.55, 13 to 17 of 750 added drafts were on the other side of the held-out split than their retained contracts.

**Cause.** A new contract took the side of its unit. That unit can have contracts of both sides, and need not contain the draft's contract, even in the first scan.

**Fix.** A new group takes the side of the most similar earlier one, unless 16 groups are within 2.5 times that distance, as the contracts from one form are.
Without that condition, a held-out blank form would hold out every contract that is made from it. A new record takes the side of its `"contract"` value. Units are unchanged.

| Synthetic contracts, with 150 words from a form | Drafts on the other side, of 3,000: before | With a ratio of 3 | With 2.5 |
| --- | --- | --- | --- |
| 62 own words, 30 per form, one word added | 76 | 0 | 0 |
| The same in one scan | 43 | 0 | 0 |
| Also 3 words replaced | 39 | 0 | 0 |
| Also 7 words replaced | 129 | 13 | 0 |
| 8 per form, 7 words replaced | 73 | 0 | 0 |
| 20 own words, 300 per form, 3 words replaced | 10 | 6 | 1 |

The ratio was chosen on these cases. Their held-out share changes by at most 0.4 percentage points.

**Cost.** The first scan of 20,000 records from one form takes 7.9 s instead of 4.1 s, and a scan that adds one takes 1.6 s instead of 1.7 s (one run each, on a shared machine).
Up to about 15 contracts follow a blank form to its side: of 200 that were added to a held-out one, 0 to 24 more were held out than before, in 20 trials.

**Still open.** A draft that is hardly closer to its contract than to the others takes the side of its unit.
As before, if the contracts from a held-out form have a similarity of almost exactly 0.55 and arrive in small batches, about half of them are held out.

**Tests.** `test_drafts_from_shared_forms_take_the_sides_of_their_retained_contracts` and the three tests after it.
`test_heavily_revised_drafts_from_shared_forms_take_the_sides_of_their_contracts` is expected to fail.
