# A scan during a move ended a directory's exclusion

- **Found by** an independent model that tested the data connectors.
- **Shown:** a file that was added to an excluded prefix after its move, object by object, was trained on.
- **Cause:** a directory was a candidate for a move only in the first scan that saw it.
- **Fix:** it stays new while it has a copy of an excluded file whose directory still exists.
- **Test:** `test_scan_during_a_move_does_not_end_the_exclusion_of_the_directory`.
