# A stopped run's corpus kept withdrawn text

- **Found by** the developers, as a known issue of 0.6.0.
- **Shown:** the text stayed in an experiment's `corpus.sqlite` until its next start.
- **Cause:** only a run's own scan changed its corpus.
- **Fix:** a scan erases what it removes from each corpus that is not in use. Text that the scanning run never had, or removed before 0.7.0, stays.
- **Test:** `test_withdrawn_text_is_erased_from_the_corpus_of_a_stopped_run`.
