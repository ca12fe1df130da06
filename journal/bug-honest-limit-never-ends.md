# A wrong weight limit lasted until the end of the run

The developers of screening found it in simulated runs.

**Cause.** Only an agreement lowered a limited member's evidence. An update at a tenth of the weight shows little, and none if the members' updates have little in common.

**Fix.** The evidence of a limited member also falls by 3/64 with each update that does not repeat, so 64 unrelated updates end a limit of a tenth.

| Option | Result |
| --- | --- |
| An allowance of 0.25 standard deviations for a thinned opposition | released the flipper of five in round 22 in one of three seeds |
| A constant drift | the same in round 28 in another seed: a member's first updates move its sum far |
| **A drift that rises over the member's first 64 updates** | no flipper of the fixture is released in 70 rounds |

**Cost.** In a recording of `quick` with `bounded-flip`, thinned flippers had a mean agreement of -0.6 to 0.2 after round 40, where the median member had 1.5. That overlaps with unrelated data,
so some are released, and must be detected again.

**Tests.** `TestALimitEndsAfter64To96UnrelatedUpdates`, `TestALimitEndsAlthoughUpdatesHaveNothingInCommon`.

## A limit can still start wrongly (open)

An honest member that opposes the others from the start sends what a flipper with other data would, so no rule on the updates spares it.

For members with unrelated data, an allowance in proportion to the median member's agreement was tried. These are the limited members of 2,000 synthetic ones in 5,000 rounds:

| Least allowance, as a share of the median agreement | 0 | 0.5 | 0.6 | 0.7 |
| --- | --- | --- | --- | --- |
| Median agreement 3, as in the test | 18 | 7 | 1 | 0 |
| Median agreement 1.7, as in the recording | 18 | 18 | 18 | 17 |

A share of 0.7 would pass the test and help no real run, so it was not kept. Both cases remain expected failures in `internal/learning/screening/known_bugs_test.go`.
