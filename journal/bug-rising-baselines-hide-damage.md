# Rising baselines hid damage from every member

**Found by** an independent model that tested the [new result rule](result-votes.md) before its release.

**How it showed.** Each version lowered the loss of six members of ten by 0.005 and raised that of four by 0.04, in turns. All went from 2.60 to 3.25, and the
last version was the best and the result. Noise and seven false members of twenty did the same to an even rise.

**Cause.** A best version replaced every reporter's baseline, so a rise was forgotten whenever some majority improved.

**Fix.** A baseline remembers how far it is above its lowest value. Beyond 0.4% of the base loss, or the member's own noise, that counts in each of its votes.

**Failed attempts.** Never raising a baseline lost the best version and the pause of the real run with 400 members. Limiting a baseline when it moves biased it before
the member's noise was known. With 40 members and noise of 0.4 nats, 18 to 33 of 40 plateaus of 200 versions then paused, against 3 before. Tolerating noise only
at the vote gave 19 to 31, although the existing test's seed passed.

**Cost.** Tolerating it at both points gives 5 of 40, and none with noise of 0.25. A member whose loss has risen for good keeps voting against later versions.

**Limit.** A member whose loss fluctuates by more than 2% of the base loss still forgets rises of that order.

**Test.** `TestChangingMajoritiesDoNotHideRisingLosses`, over 60 seeds.
