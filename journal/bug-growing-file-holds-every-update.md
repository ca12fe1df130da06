# A growing file kept a member out of the rounds

**Found by** an independent model that checked the fixes to the member agent and the trainer.

**How it showed.** A line was appended to a JSON Lines file of 1,500 contracts every 0.2 s. In 30 s the member saved no update, where the trainer of 0.4.0
saved 24. Updates resumed once the file stopped growing.

**Cause.** The hold ended only after a scan during which no file changed. On a large and busy share, no scan need ever be like that.

**Fix.** A change during a scan causes one more scan. The files that change during that one are dropped from the corpus and reported. That withdraws their
contracts, so the hold can end, and a running trainer does not add them again. A first fix only logged a warning.

**Cost.** Such a file is not trained on until a start at which it is unchanged, and a trainer that has no other file exits. Keeping the unchanged prefix of a
growing file was not built: each check would read the whole file.

**Test.** `test_hold_ends_although_a_file_changes_during_scans`.
