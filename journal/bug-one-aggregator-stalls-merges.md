# One aggregator delayed every merge by minutes

**Found by** an independent model that tested the stores. With four ports it was the median session, sent one partition every 8 s, and ended each exclusion by announcing a restart.

**Cause.** That of [the falsified screening](bug-one-aggregator-falsifies-screening.md). Also, each partition renewed the stall timeout, so two such aggregators of three sufficed.

**Fix.** An exclusion and a backoff belong to the certificate. One restart per hour ends a backoff: without that, an upgraded aggregator stayed unused. After the close, a session is late 10 s beyond twice the time of the first that finished, or after 60 s if none has. A flood of progress frames is malformed. Cost: a repaired aggregator needs a new certificate, not only a restart, to end its exclusion of an hour. The fault `wrong_sums` of `bench` now heals that way.

**Tests.** `TestSessionsThatTrickleTogetherAreLate`, `TestExclusionOutlastsARestart`, `TestFloodOfProgressFramesIsMalformed`.
