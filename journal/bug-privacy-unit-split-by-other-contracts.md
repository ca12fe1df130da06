# Other contracts could split one contract into two privacy units

**Found by** the author of the [search for drafts](privacy-unit.md), as a known limit.

**How it showed.** Two drafts were not compared if 16 other contracts lay between them in each band that they share, as among contracts from one form.

**Cause.** The bound on neighbors.

**Fix.** Private training repeats the search without that bound. Two texts are then drafts if they share a band and 55% of their sketches, which depends only on the two.

**Cost.** At each private start without `--distinct-contracts`. For synthetic sketches that each share 60% with one form, the search takes 25 s of CPU instead of 1 s
for 10,000 contracts, and 87 s instead of 6 s for 30,000 (one run each, on a loaded machine). The comparisons grow with the square of that number.

**Test.** `test_contracts_from_one_form_do_not_split_a_privacy_unit`.
