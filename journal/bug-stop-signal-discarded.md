# A stop signal was discarded during a fork

- **Found by:** an independent model that tested the trainer.
- **Symptom:** SIGTERM at the start of a scan was logged as an ignored exception, and the trainer went on sending updates.
- **Cause:** Python discards a `KeyboardInterrupt` that is raised in an at-fork hook or a finalizer.
- **Fix:** The handler starts a timer that raises it again every 20 ms, unless cleanup code is already running for it. Blocking
  the signal around the fork would have missed finalizers.
- **Cost:** None measured.
- **Test:** `test_discarded_stop_signal_is_repeated`
- **Independent check:** The fix holds, and the finder's script is outdated. It changes one file and waits for two forked readers, but readers are now forked on
  demand, so it times out and signals during training. It passed in both runs, which proves nothing, and a reported failure of it did not repeat. With all 60 files
  changed, the signal was sent during the forks 8 times, and up to 1.3 s after them 12 times. The trainer exited with 130 within 4 s each time, also when
  the log showed a discarded exception.
