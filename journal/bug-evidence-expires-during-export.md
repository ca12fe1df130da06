# `evidence` always failed on a long, running run

**Found by** an independent model that tested the operator's commands.

**How it showed.** The export ended with `gone` after it had downloaded every manifest.

**Cause.** The checkpoint and the deltas, which expire, were downloaded after the whole chain of manifests, which does not.

**Fix.** The old manifests come last.

**Test.** `TestEvidenceIsCompleteIfItsVersionExpiresWhileOldManifestsAreDownloaded`.
