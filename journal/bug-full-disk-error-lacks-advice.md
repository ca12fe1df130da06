# The trainer reported a full disk only as "Errno 28"

**Found by** an independent model that tested the member's programs.

**How it showed.** When the member directory's disk filled during a round, the last line was `error: [Errno 28] No space left on device`.

**Cause.** The `OSError` of a write has no path, and the commands printed it unchanged.

**Fix.** The message names the disks to check and the next step. The trainer still exits, and continues at the next start, as it did in three runs of three.

**Test.** `test_full_disk_error_names_the_next_step`.
