# One aggregator's heartbeats exhausted the coordinators' memory

**Found by** an independent model that tested the core. Heartbeats with ever new addresses took a coordinator to 1 GB in 45 s.

**Cause and fix.** Those of [the falsified screening](bug-one-aggregator-falsifies-screening.md): one record for each certificate.

**Test.** `TestOneCertificateIsOneAggregator`.
