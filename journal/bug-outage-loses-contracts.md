# After an outage of a share, its contracts stayed unused and changed sides

**Found by** an independent model that tested the member's programs.

**How it showed.** After an outage of 3 s, a running trainer used 5 of 205 contracts, with an empty `data-problems.log`. After a restart, it trained on all 13 held-out ones,
which had been edited earlier.

**Cause.** Each scan replaced the trainer's files by those that it had read, and only those were checked. A contract's side was stored in the row that the scan deleted.

**Fix.** The trainer keeps the files of its start, except those that were excluded or changed during a second scan. It reports the missing ones and checks whether they exist.
After a return it prepares the run again, without a discard, because its held-out sample and its privacy units are chosen once. The corpus keeps the side of each absent
file by its path, and of each absent contract by its digest. The path serves an edit during the outage, and the digest serves JSON Lines and a new name.

| Rejected | Why |
| --- | --- |
| Keeping the contracts during the outage | An unmounted share looks like a withdrawal. |
| Keeping excluded files among those that may return | A pattern that is lost while the trainer runs is detected only at the next start. |
| Scanning at each change of a returned file that cannot be used | A growing one would [hold every update](bug-growing-file-holds-every-update.md). It is reported, and tried again at the next scan. |

**Cost.** Two tables in corpus format 6, which keep the paths and digests of removed contracts until the corpus is deleted. Each check has one `lstat` per missing file.
A return costs the round in progress and a load of the model.

**Limit.** A draft that is first read while its contract is absent gets a side of its own, because no sketch of a withdrawn text is kept.

**Tests.** `test_running_trainer_reports_its_missing_files_and_reads_them_when_they_return` and the four tests after it in `python/tests/test_share_outages.py`.
