# `status` advised more training while the loss was not finite

**Found by** an independent model that tested the operator's commands.

**How it showed.** The last 16 evaluated versions had diverged, and the trend was `falling`.

**Cause.** The curve omitted them, and its last point was taken for the present.

**Fix.** The curve stores the newest such version, and is `rising` until a later one is finite. A curve without a recent point is `unknown`.

**Test.** `TestFallingPointsDoNotHideLaterVersions`.
