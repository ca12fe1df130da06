# A partition phase without residuals kept every round empty

An independent model that tested the core found it by reading the code. It needs an explicit `partition_period`, and an adapter so small that one phase holds only parameters that do not change.

**Cause.** The phase followed the number of trained rounds, so an empty round repeated it.

**Fix.** The phase also advances after every second empty round, except those that a coarse step explains.

**Test.** `TestAPhaseWithoutResidualsDoesNotKeepRoundsEmpty`.
