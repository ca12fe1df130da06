# After an outage of a share, its contracts stayed unused and changed sides

**Found by** an independent model that tested the member's programs.

**How it showed.** After an outage of 3 s, a running trainer used 5 of 205 contracts, with an empty `data-problems.log`. After a restart, it trained on all 13 held-out ones,
which had been edited earlier.

**Cause.** Each scan replaced the trainer's files by those that it had read, and only those were checked. A contract's side was stored in the row that the scan deleted.

**Fix.** The trainer names each missing file that it has read, also in later runs, and asks for a restart. Reading returned files automatically
[was undone](bug-returned-path-is-read.md), so that part is a known issue. The corpus keeps the side of each absent
file by its path, and of each absent contract by its digest. The path serves an edit during the outage, and the digest serves JSON Lines and a new name.

| Rejected | Why |
| --- | --- |
| Keeping the contracts during the outage | An unmounted share looks like a withdrawal. |

**Cost.** Two tables in corpus format 6, which keep the paths and digests of removed contracts until the corpus is deleted.

**Limit.** A draft that is first read while its contract is absent gets a side of its own, because no sketch of a withdrawn text is kept.

**Tests.** `test_running_trainer_reports_its_missing_files_until_a_restart` and `test_contract_stays_on_its_side_of_the_split_through_an_outage` in `python/tests/test_share_outages.py`.
