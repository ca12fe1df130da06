# The race detector crashed in the supervisor's tests

- **Found by** CI.
- **Symptom:** a segmentation fault inside the race detector, in 20 of 255 runs of the package `coordinator/stores`.
- **Cause:** the mock stores waited for `time.After(0)`. Such a timer runs on the goroutine that waits for it, and Go 1.26 gives all timers of a `synctest` bubble one race context, which several threads then used at once.
- **Fix:** the mock waits for at least one nanosecond of the bubble's clock, so the bubble runs its timers. No assertion changed. None of 240 runs crashed.
