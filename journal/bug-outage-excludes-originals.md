# One scan during an outage excluded the originals of a backup

**Found by** an independent model that tested the member's programs.

**How it showed.** With `--exclude Backup`, the share of the 60 originals was unmounted for one scan. Every later start left them out as copies.

**Cause.** A trait of a covered file was omitted only while a scan saw another file with it. A scan without the originals recorded their traits for good.

**Fix.** Each exclusion also records its originals, as hashes of a file and a trait. The file is its inode and birth time, or else its inode and path. Such a trait
does not make that file a copy, and is omitted again once the file returns.

| Rejected | Why |
| --- | --- |
| Omitting a shared trait for good | After the original is deleted, a copy or move of the covered file would be read. |
| Originals that count for all patterns | This was the first attempt, and it leaked in 11 of 400 seeded sequences. The walk that records a new pattern knows no other one, so it took a copy of their files for an original. |
| Recording all files that are read | It would also spare an original whose backup is first seen during the outage, but stores hashes of every file and edit. It was [added later](bug-backup-first-seen-during-outage.md). |

**Cost.** About 24 bytes per original in `covered-files.sqlite`, whose schema is unchanged. A backup that is restored into the original's inode is read.
Listing 30,000 files and their excluded backup took 5.3 to 5.6 s of CPU instead of 4.2 to 5.0 s, in three alternating runs on a loaded machine, together with the
[fix for copies](bug-moved-copy-is-read.md).

**Limit.** An original counts as a copy if no scan saw it before the outage, or if it returns with another inode or, without birth times, another path.

**Tests.** `python/tests/test_share_outages.py`. Its seeded test also ran with 200 seeds, with and without birth times.
