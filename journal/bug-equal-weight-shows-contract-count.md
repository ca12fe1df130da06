# The equal weight was the smallest firm's contract count

An independent model that tested the rounds found it. A member read three other firms' exact counts from its weight.

**Cause.** The roster's smallest count was the common weight.

**Fix.** The weight is 10,000.

**Test.** `TestWeightsAreEqualUnlessTheOperatorChoosesContractCounts`.
