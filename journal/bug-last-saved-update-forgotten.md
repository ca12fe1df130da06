# `GET /v1/update` gave nothing after a missed round

**Found by** two independent models, which tested the agent and a member's lifecycle.

**How it showed.** It answered round 0, and `update_bytes` was 0.

**Cause.** The outbox and the last saved update shared one field.

**Fix.** A saved update that leaves that field is stored under its own key, which costs one more write of it.

**Test.** `TestLastSavedUpdateOutlastsAMissedRoundAndARestart`.
