# `member status` failed while the agent stopped

**Found by** a model that reran the trainer's reproductions under load.

**How it showed.** Just after SIGTERM to the trainer, the command exited with `EOF`.

**Cause.** It read the stored state only if it could not connect, not if the agent closed the connection.

**Fix.** A closed or reset connection counts as a stopped agent.

**Test.** `TestStatusOutlastsAStoppingAgent`.
