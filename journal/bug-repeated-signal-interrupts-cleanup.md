# The repeated stop signal interrupted the cleanup of a scan

- **Found by:** an independent model that reviewed the fixes to the document readers, before their release.
- **Symptom:** Ctrl-C during a scan printed a traceback, and the readers' cleanup ended early.
- **Cause:** A generator that a KeyboardInterrupt closes sees only GeneratorExit, so the interrupt counted as discarded and was
  raised again.
- **Fix:** It is not repeated while a generator closes.
- **Test:** `test_scan_faults.py::test_repeated_stop_signal_does_not_interrupt_the_cleanup_of_a_generator`
