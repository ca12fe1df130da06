# The checker refused a round that rightly closed early and empty

`TestResidualsAreCheckedAfterEmptyRounds` found it on a loaded machine, also in 6 of 12 runs of 0.6.0: "round 3 closed with 0 of 3 updates".

**Cause.** The simulated members keep the magnitude of round 1, a hundredth of the agents'. If the agents report first, the step leaves the three simulated updates nearly empty.
The round cannot reach `minimum_updates`, and closes as documented. The checker did not know that case.

**Fix.** It accepts such a close if the recorded nearly empty updates leave too few members.

**Test.** `TestCheckerAcceptsAnEarlyEmptyRoundOnlyIfItCannotReachItsMinimum`.
