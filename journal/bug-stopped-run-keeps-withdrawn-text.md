# A stopped run's corpus kept withdrawn text

- **Found by** the developers, as a known issue of 0.6.0.
- **Shown:** the text stayed in an experiment's `corpus.sqlite` until its next start.
- **Cause:** only a run's own scan changed its corpus.
- **Fix:** a scan erases what it removes from each corpus that is not in use. It also erases there what overlaps a newly excluded text.
- **Cost:** each new excluded text is compared with the fingerprints of all stopped runs.
- **Open:** a deleted file that the scanning run never had, and text that was removed before 0.7.0, stay. To notice the first, each run would have to check all files of the others, and would block on their mounts. That text is never trained on, because a run scans before it starts.
- **Test:** `test_withdrawn_text_is_erased_from_the_corpus_of_a_stopped_run`, `test_withdrawn_text_that_only_a_stopped_run_has_read_is_erased`.
