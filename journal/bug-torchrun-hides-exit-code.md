# Under torchrun, an undecided result exited with 1

An independent model that tested the result saw it before the release: the manual promised 5, and `torchrun` exited with 1 and a traceback.

**Cause.** `torchrun` raises `ChildFailedError` for every worker's code other than 0, and does not catch it. `torchrun --no-python sh -c 'exit 5'` does the same.

**No fix.** A worker can only choose between 0 and 1 for its launcher, and 0 would claim a delivered adapter. The manual now states the launcher's code.
