# One screening report exhausted the leader's memory

**Found by** an independent model that tested the stores. A report of 787 kB decoded to over 1 GB.

**Cause.** The report was gob, in which one byte gives a measurement of 520, and its shape was checked after decoding.

**Fix.** A fixed layout whose counts come from the request. gob remains only between coordinators. A malformed report excludes nobody, because an aggregator of 0.6.0 sends one until its upgrade; the leader asks another or measures itself.

**Tests.** `TestReportMustHaveTheCountsOfItsRequest`, `FuzzDecodeReport`.
