# A withdrawal inflated the pass count

**Found by** an independent model that tested the member's programs.

**How it showed.** After 0.55 passes and the exclusion of 5,400 of 6,000 contracts, three rounds changed the adapter by 1.9 instead of 35.7.

**Cause.** The passages of all earlier rounds were divided by the current corpus's size, and multiplied by the current number of processes.

**Fix.** Each round adds its own share to `pass_count` in `training.json`. A record without that field is converted once.

**Test.** `test_passes_over_a_larger_corpus_are_not_counted_again`.
