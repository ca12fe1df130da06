# A member kept an obsolete result after an extension

**Found by** an independent model that tested `sparsemerge-train` and the Python API, and by an independent model that tested the member agent through
its socket.

**How it showed.** The export had version 8 and the member version 3. A member that returned after the next run's start was referred to a finished
task that never came.

**Cause.** A result was identified by its run alone. An empty `version_path` meant the last version, whichever the trainer had.

**Fix.** The path is empty only if the last finished task has the result's version, and the trainer compares that too. The agent answers 409 for a run
that is not finished, and `iterate_rounds` then continues. `wait_for_next_run` also returns at a newer version.

**Cost.** An agent that restarts between the finished task and the result downloads the result.

**Test.** `TestResultRefersOnlyToAFinishedTaskOfItsVersion`; `test_member_lifecycle.py`.
