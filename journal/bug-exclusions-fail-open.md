# Links, moves and other start parameters ended an exclusion

**Found by** an independent model that tested the trainer, and by one that tested the document readers.

**How it showed.** Excluded files were trained on, with at most a warning, after each of these: a link to a parent of the excluded directory; a link
through an excluded directory that is itself a link; a narrower `--data`; another working directory; a move of the directory, which a running trainer
read at its next scan.

**Cause.** A pattern was compared with the first route by which the walk met a file, relative to the parameters of that start. Nothing remembered
what it had matched.

**Fix.** Before it reads anything, a scan walks every route that can match differently, and enters the excluded directories. It stores for each
pattern the data paths, the spelling relative to them, and fingerprints of all that it covers. Links are resolved one component at a time. A file with
a covered inode and birth time is skipped. A file with the name and size, or the size and time, of a covered file that is no longer in place
stops the scan, because it may have been moved from another file system. A running trainer adds no file.

| Rejected | Why |
| --- | --- |
| Device and inode | ext4 gives the inode of a deleted file to the next one, and device numbers change with a mount. |
| A digest of the content | It opens the withheld files, and excluding a backup would exclude its originals. |
| Matching the whole absolute path | `*archive*` would exclude all of `/srv/archive/contracts`. |
| Walking every route | Its time is exponential in directories that link to each other. Routes with equal partial matches are walked once. |

**Cost.** Listing 100,000 local files with two patterns takes 5.8 s of CPU instead of 3.2 s, and without patterns 0.7 s instead of 1.7 s. The target of a link
in an excluded directory is excluded too. A coincidence of name and size can stop a scan. Without birth times, as on many NFS mounts, a move stops it.

**Limit.** See bug-unrecorded-excluded-files.md.

**Test.** `python/tests/test_exclusions.py`. Its seeded test of random links, moves and losses also ran with 150 seeds, with and without birth
times, and found no excluded text.
