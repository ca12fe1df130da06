# An excluded directory that was copied or moved during a scan was read

**Found by** an independent model that tested the member's programs.

**How it showed.** While the first scan read other files, an excluded directory was copied, or moved to another file system. The trainer trained on all its files without a warning.

**Cause.** Only the first walk compares a file's traits with those of the covered files. The second one lists each directory as the readers advance, which can be hours later,
and accepted files that the first one had never seen.

**Fix.** The first walk keeps a hash of the real path, birth time, size and modification time of each file that it compares. The second one reports every other file as skipped.
The rules that recognize copies and moves are unchanged, and nothing new is stored.

**Rejected** without an attempt.

| Option | Reason |
| --- | --- |
| Comparing traits in the second walk | It duplicates the rules, and telling a copy from a move or an original takes a complete walk. |
| Comparing the change time with the start of the scan | A share that is mounted during the scan has old files, and the server's clock can differ. |
| The change time, inode or device in the hash | A change of permissions or a new mount would withdraw every contract. |

**Cost.** 8 bytes of memory and two hashes per file. With an exclusion, an ordinary file that is added, moved or edited during a scan waits for the next start.
That includes the files of a running trainer, which [no longer reads a skipped file again](bug-returned-path-is-read.md).

**Limit.** A file could still be [overwritten between its listing in the second walk and its read](bug-overwrite-before-read.md).

**Tests.** `python/tests/test_changes_during_scan.py`.
