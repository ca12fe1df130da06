# A few wrong bytes from one cache made a member repeat a large download forever

**Found by** an independent model that tested the core. A cache sent one wrong byte every 0.3 s. The member left it as slow, took the
rest elsewhere, failed the digest, and began again at the same cache once its record of slowness had expired after 60 s.

**Cause.** Only the last source was blamed for a wrong digest.

**Fix.** The blob's next download uses only coordinators, and each cache that was left during the failed one is avoided for an hour.
That alone let a faulty last cache get an honest one avoided, as a second model showed, so the next download also compares each part.
A digest for each chunk would name the culprit at once, but members would need a further signed index. The fix costs one download.

**Tests.** `TestWrongPrefixOfACacheCostsOneDownload`, `TestOnlyTheCacheWhosePartWasWrongStaysSuspended`.
