# `member rotate-key` uploaded an update that was held back

**Found by** an independent model that tested the member's programs.

**How it showed.** A firm removed its contracts during an outage, and its trainer left `scan-pending`. `rotate-key` then uploaded the outbox, and the round saved it.

**Cause.** The command had its own conditions for the upload. They lacked the hold, and recognized an old copy of the directory only for a private member.

**Fix.** It uses the agent's check and its guard of the transfer, and the agent's own comparison of the marks and the held version with the cluster's.

**Cost.** An update that is held back during a rotation misses its round.

**Test.** `TestKeyRotationSendsTheOutboxOnlyIfTheAgentWould`.
