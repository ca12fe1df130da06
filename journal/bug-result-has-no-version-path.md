# `GET /v1/result` had no `version_path`

**Found by** an independent model that tested the agent.

**How it showed.** A pipelined trainer got an empty path for a version of which it had no file.

**Cause.** The agent guessed from its last finished task what the trainer held.

**Fix.** The trainer states that with `held_version`. Otherwise the agent writes the file, from its own copy if it has one.

**Test.** `TestResultHasAFileUnlessTheTrainerHoldsItsVersion`.
