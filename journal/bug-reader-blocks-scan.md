# A killed reader or one slow file blocked the scan

- **Found by:** an independent model that tested the document readers.
- **Symptom:** A reader that was killed during its reply hung the scan for ever. A page with 250,000 shapes had not ended after
  150 s.
- **Cause:** All readers shared one result pipe, only renderers had a timeout, and each shape was compared with all objects.
- **Fix:** Each reader has its own pipes and one file at a time, with a timeout of 600 s. A file whose reader dies is read once
  more, alone. Shapes are compared only with text; the scan of that page took 7 s.
- **Cost:** One message per file instead of one per eight. A file that times out is tried again at each start. The simulator still
  uses a pool with a shared pipe.
- **Test:** `test_scan_faults.py`, `test_shapes_of_a_drawing_are_not_compared_with_one_another`
