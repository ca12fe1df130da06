# A pause of downloads outlasted the congestion that caused it

**Found by** the developer who fixed [the report of a full disk](bug-full-disk-blamed-on-link.md).

**How it showed.** A member whose link had recovered stayed paused for 16 delta times, which was 48 rounds in the test.

**Cause.** Nothing measured the link during a pause. A test even required a recovered link to stay unused for five rounds; it now keeps the link blocked for them.

**Fix.** In every fourth round the agent requests a quarter of the newest delta, and resumes if that arrives at the speed that the rounds need.

**Cost.** A paused member downloads up to a sixteenth of each delta on average, plus what the network has buffered.

**Test.** `TestMemberReturnsSoonAfterItsLinkHasRecovered`.
