# `run continue --version` could stop a run and then lack that version

**Found by** an independent model that tested the operator's tools.

**How it showed.** By the code, the publication that follows the stop can delete the oldest retained version.

**Cause.** The version was checked before the stop, and downloaded after it.

**Fix.** It is downloaded first.

**Test.** `TestRunContinuesFromAVersionThatItsStopDeletes`.
