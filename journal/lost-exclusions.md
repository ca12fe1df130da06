# Exclusions after a lost or restored directory

The `--exclude` patterns are stored in the member directory. After its loss or a restore, a trainer without the flag read withheld contracts.

| Option | Result |
| --- | --- |
| A second copy in the home directory | Lost with the disk. |
| A file beside the contracts | The share is often read-only. |
| The patterns or their digest at the cluster | They name clients, and the operator could test guesses against a digest. |
| Confirmation after every declared loss | Stops members that exclude nothing. |
| The current number of patterns in the state mark | Misses a pattern that replaced another. |
| The number of patterns ever added, in the state mark (chosen) | Refuses only while additions are missing. A service with the flags on its command line continues by itself. |

Only the last was built. The operator learns that number. The agent cannot tell whether the patterns that are passed again are the lost ones,
and a pattern counts from the first delta after it was added. [Both limits were removed later](bugs-restore.md#a-lost-or-restored-file-lifted-a-restriction).
