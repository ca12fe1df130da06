# `maximum_delta` alone had no effect

An independent model that tested the agent found it. A member with `maximum_delta = 1e-7` accepted a delta of 0.001.

**Cause.** Delta was checked only with a finite limit on epsilon.

**Fix.** An explicit limit always applies.

**Test.** `TestRefusalNamesTheLinesThatAcceptTheRun`.
