# A waiting command missed a SIGTERM that arrived while it was suspended

**Found by** an independent model that checked the last fixes.

**How it showed.** After SIGSTOP, SIGTERM and SIGCONT, an idle `sparsemerge-evaluate` kept running, as did `--print-text` with a full pipe.

**Cause.** Any thread can receive the pending signal. Python runs the handler in the main thread, whose system call was not interrupted.

**Fix.** The [watchdog](bug-hung-scan-ignores-stop-signals.md) interrupts that call with SIGURG. A second SIGTERM could interrupt the cleanup.

**Test.** `test_signal_that_another_thread_receives_causes_an_orderly_stop`.
