# After a withdrawal, the trainer held two base models

**Found by** an independent model that tested the member's programs.

**How it showed.** With a base model of 135M parameters, the removal of one contract raised the trainer's anonymous memory from 1,500 to 2,295 MiB, where it stayed.
By calculation, two 7B models do not fit the 24 GB GPU of the sizing guide.

**Cause.** The trainer loads a new model after a withdrawal. The threads that poll for the next task and version live for up to 20 s longer, and referred to
the old model through `needs_version`. It therefore survived the one `gc.collect()`, and its reference cycles kept it afterwards.

**Fix.** A closed `Pipeline` and a stopped `Prefetcher` drop that callback. The same case now rises from 1,481 to 1,511 MiB.

**Regression.** An independent model that checked the fix got a bare `AssertionError` from a round whose iterator was closed. That is now a clear error, as `test_round_of_a_closed_iterator_is_refused` shows.

**Test.** `test_previous_model_is_freed_before_the_next_is_loaded`.
