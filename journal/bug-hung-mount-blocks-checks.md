# A hung mount let a withdrawn contract's update leave, and blocked stop signals

**Found by** an independent model that checked the corrections of the exclusions, by reading the code. The developer reproduced it with a paused FUSE server in an excluded directory.

**How it showed.** An update waited for the network, the mount hung, a contract was removed, and the network returned. The update was saved. The log named no path,
and neither a running nor a starting trainer exited within 20 s of SIGTERM. By reading, the monitor then paused for three times the length of the outage.

**Cause.** Nothing noticed that a check made no progress. Only a fatal signal ends such a system call, and Python runs its handlers in the main thread.

**Fix.** The checks and the walks that enter exclusions run in an `AccessThread`, which records each path before its access. After 5 s at one path, the waiting thread logs it and starts a hold.
That check is repeated once before the hold ends, and the used files are now checked after the links. In the same case, no update was saved, training resumed with the mount, and both trainers exited with 130.

**Rejected** without an attempt: skipping the mount, because a link in it can cover a used file, and repeating until no check blocks, which never ends if each request times out.

**Cost.** Two threads and one SQLite connection. A check of 15,000 files and their backup took 0.24 to 0.28 s of CPU instead of 0.20 to 0.27 s (three alternating runs on a shared machine).
An access that takes over 5 s cancels a running upload, which is repeated.

**Limit.** If the repeated check blocks too, a link that is added meanwhile can wait for the next check, up to a minute later.
The main thread still lists the used files and streams JSON Lines during a scan. Moving that work, with its SQLite transaction and its forks, was not attempted.
A timeout bounds such a stop: see [bug-hung-scan-ignores-stop-signals.md](bug-hung-scan-ignores-stop-signals.md).

**Tests.** `python/tests/test_blocked_mount.py`. `test_stop_signal_ends_a_scan_that_blocks_while_it_reads` is expected to fail.
