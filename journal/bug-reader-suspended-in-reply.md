# A reader that was suspended during its reply hung the scan

- **Found by:** an independent model that checked the readers' fixes, by reading the code.
- **Symptom:** A reader that got SIGSTOP after the first bytes of its result blocked the scan for good.
- **Cause:** The timeout covered only the wait for the first byte.
- **Fix:** A timer kills a reader whose reply takes 60 s. It then counts as crashed, and the file is read again.
- **Test:** `test_reader_that_is_killed_or_suspended_during_its_reply_is_replaced`
