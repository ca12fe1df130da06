# Readers that were killed while idle made an intact file unreadable

- **Found by:** an independent model that reviewed the fixes to the document readers, before their release.
- **Symptom:** After two idle readers were killed, the next file was reported as having crashed its parser, and was not trained on
  until the next start.
- **Cause:** Its second attempt went to another dead reader.
- **Fix:** The second attempt ends the idle readers, and forks a new one.
- **Cost:** After a crash, the readers start LibreOffice again.
- **Test:** `test_scan_faults.py::test_readers_that_are_killed_while_idle_are_replaced`
