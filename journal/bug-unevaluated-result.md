# A version that nobody had evaluated became the result

**Found by** an independent model that tested learning, from the known issues.

**How it showed.** With all trainers down, `export` made a damaged last version final.

**Cause.** A missing report passed as the absence of damage.

**Fix.** The [new rule](result-votes.md) delivers the newest version that half of the voters confirmed, and says so. It costs the training after that
version.

**Test.** `TestMissingReportsDoNotConfirmTheLastVersion`, `TestLateReportsDoNotChangeADeliveredResult`.
