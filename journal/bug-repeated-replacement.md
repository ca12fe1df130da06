# Repeating `replace-coordinator` cancelled its learner

**Found by** an independent model that read the replication's changes, and then shown on real processes.

**Cause.** The command reused the learner's id only if `cluster.toml` did not list it yet. A repetition after a success issued another id, which retired a node that was already installed.

**Fix.** The same voter and address keep the id. Naming the learner itself still issues a new one.

**Test.** `TestRepeatedReplacementKeepsItsLearner` fails without the fix.
