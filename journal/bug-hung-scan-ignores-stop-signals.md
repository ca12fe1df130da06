# A share that hung during a scan kept the trainer from stopping

**Found by** the developer of [bug-hung-mount-blocks-checks.md](bug-hung-mount-blocks-checks.md), which left it open.

**How it showed.** A FUSE server was paused after the trainer had opened a contract on it. The trainer still ran 70 s after SIGTERM, for a JSON Lines file and for a text file.

**Cause.** The main thread streams JSON Lines, and runs no signal handler during a killable wait. For a text file, the cleanup ran, but Python's exit then joined the blocked reader process.

**Fix.** A thread in `commands/stop_watchdog.py` learns of a stop signal through `signal.set_wakeup_fd`. If the main thread then runs no handler for 60 s, it prints a message and exits with 130.
An orderly stop handles SIGALRM every 20 ms, so its cleanup can take any time. Python's exit has 60 s after it.
The two trainers exited after 61 and 63 s, and saved an update after a restart. The JSON Lines file was opened with `FOPEN_NOFLUSH`, before and after the fix: see the limit.

**What failed.** The pipe alone stays empty, because Linux assigns the signal to the blocked main thread. The watchdog therefore changes its own signal mask at each poll, which delivers the signal to it.
A watchdog that ended with the command missed the case of the text file.

**Cost.** One thread that wakes each second. A stop during a single computation of over 60 s also skips the cleanup, so temporary files stay, as after SIGKILL.

**Limit.** Without `FOPEN_NOFLUSH`, Linux waits for a FUSE server when an exiting process closes a file. The trainer and its children then remained after the watchdog's exit, and also after SIGKILL.
The scan still logs nothing while it is blocked. NFS was not tested.

**Tests.** `python/tests/test_stop_watchdog.py`. `test_stop_signal_ends_a_scan_that_blocks_while_it_reads` demands an immediate, orderly stop, and is still expected to fail.
