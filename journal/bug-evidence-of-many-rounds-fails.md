# `evidence --rounds` with a large number failed on a long, running run

**Found by** an independent model that tested the operator's commands.

**How it showed.** With 1,200 versions and 7 rounds a second, `evidence --rounds 100000` ended with `gone` in 4 of 4 attempts.

**Cause.** It downloaded the manifests of all requested rounds, and then asked for one expired version after another. Its own version expired meanwhile.

**Fix.** A binary search finds the oldest retained version before any download, and again if that version expires.

**Test.** `TestEvidenceOfMoreRoundsThanAreRetainedCompletesWhileTheRunContinues`.
