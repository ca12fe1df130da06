# A correct amount scored 0

- **Found by** an independent model that tested the fixes of the scores and the status.
- **Shown:** `$12.50` against `12.50`.
- **Cause:** trailing zeros were removed only on the side with a unit.
- **Fix:** a number that has a unit in either answer loses them in both.
- **Test:** `test_tasks.py`, the equal pairs.
