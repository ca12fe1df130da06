# A stop signal was discarded during a fork

- **Found by:** an independent model that tested the trainer.
- **Symptom:** SIGTERM at the start of a scan was logged as an ignored exception, and the trainer went on sending updates.
- **Cause:** Python discards a `KeyboardInterrupt` that is raised in an at-fork hook or a finalizer.
- **Fix:** The handler starts a timer that raises it again every 20 ms, unless cleanup code is already running for it. Blocking
  the signal around the fork would have missed finalizers.
- **Cost:** None measured.
- **Test:** `test_discarded_stop_signal_is_repeated`
