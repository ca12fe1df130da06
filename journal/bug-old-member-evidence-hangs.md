# Members of 0.5.0 wait forever with newer servers

- **Found by** independent models that tested the operator's tools.
- **Shown:** `member evidence` of 0.5.0 never ended, and its trainer never got the result of an earlier run.
- **Cause:** 0.5.0 retries every answer with status 200 that is not a whole manifest, and 0.6.0 answers members with an excerpt. The whole manifest would show the other members' updates.
- **Tried** by an independent model: refuse a request that has `Sparsemerge-Heartbeat: 1` and no `maximum_updates`. Releases since 0.6.0 send `2`, and the command of 0.5.0 then failed in 0.1 s.
- **Open:** that is also a documented request of 0.6.0, so the refusal would stop other programs' clients, only to give an outdated release an error. The changelog tells those members to upgrade.
- **Also shown** once by `test_released_trainers_learn_through_a_rolling_upgrade`, whose trainers of 0.4.0 waited for a result of version 53 instead of 60. Its loss was 0.6% lower. That test fails whenever its run ends so.
