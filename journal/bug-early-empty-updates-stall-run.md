# A minority's early empty updates left every round empty

**Found by** an independent model that checked the [fix for limited minorities](bug-minority-lifts-limits.md).

**How it showed.** On real processes, three of seven members sent empty updates at once. One of the four others was limited, and uploaded after 2 s of a 3 s round.
The last 9 of 12 rounds were empty. Without that delay, every second round saved.

**Cause.** A round closed empty as soon as a quorum was pending and the minimum was out of reach. The later member was then no sender, so it was never exempt.
By reporting a magnitude of 0, the minority could also keep the senders below `minimum_updates`.

**Fix.** Such a round first waits for every member in contact, until the reservations expire.

**Cost.** With a silent member in contact, an empty round lasts about 110% of its planned length and two ticks.

**Tests.** `TestEarlyEmptyUpdatesDoNotKeepALaterMemberLimited` and `TestASilentMemberDelaysAnEmptyRoundOnlyUntilTheExpiry`. The property tests now commit a tick after each update.

**Second reader.** An independent model found `runRound` stricter than before: no assertion changed, a round can now close between two uploads, and the earlier `runRound` also still passes.
