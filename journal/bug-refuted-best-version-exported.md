# A refuted version was exported after an extension

**Found by** an independent model that tested the rounds.

**How it showed.** The result was correctly the start. After `run update --rounds`, `export` wrote the version that every voter had found damaged.

**Cause.** The refutation existed only in a local copy, and the stored best version could only rise.

**Fix.** The refutation is committed, and no version up to it is nominated again.

**Test.** `TestRefutationOutlastsAnExtensionAndADelayedNomination`.
