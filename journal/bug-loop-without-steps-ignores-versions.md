# A loop that did not resume `iterate_steps` never got a version

**Found by** an independent model that tested a member's restrictions and restarts.

**How it showed.** In a pipelined run its model stayed at the first start point.

**Cause.** Only `iterate_steps` moved the weights to a new version.

**Fix.** The end of each round does so too.

**Test.** `test_loop_without_iterate_steps_follows_the_versions`.
