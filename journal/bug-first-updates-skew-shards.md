# Four members decided the aggregators' ranges

**Found by** an independent model that tested rounds with hostile members.

**How it showed.** With 20 members, the busiest of four aggregators merged 3.34 times the mean.

**Cause.** The ranges came from the round's first seven updates, and stayed for the whole round.

**Fix.** The sample is random, has up to 15 updates, and is drawn again whenever the round has doubled. The ranges are replaced if their largest load
is 1.5 times the best possible one. The same case now has 1.28. Even ranges were rejected, because an adapter with few hot stripes needs uneven ones.

**Cost.** The leader reads 15 updates for each doubling. Members that are a quarter or more of the saved updates can still be most of the last sample.

**Test.** `TestFourUnusualFirstUpdatesDoNotDecideTheRanges`.
