# `TestRelayThatWaitsForASlowOriginIsNotLate` failed once under the race detector

- **Found by** a full CI run on a busy machine.
- **Cause:** the test has three attempts, but only the first could pass reliably. Its pause makes the followers replace the leader, and as a follower the origin sent the blob twice in 82 of 102 later attempts.
  Why that run's first attempt failed is not known; 51 of 51 others passed. The pause began before the blob was stored, so a slow disk shortened it.
- **Fix:** each attempt has a new cluster, and the pause begins with the origin's first write. The size, the pause, the bound and the number of attempts are unchanged.
- **Wrong guess:** that late ranges beyond the pause caused it. All nine ranges are requested at once.
