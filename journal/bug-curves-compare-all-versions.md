# Each round compared all evaluated versions

**Found by** an independent model that reviewed the code.

**How it showed.** That took 16 ms a round at 400,000 versions.

**Cause.** The curves subtracted two growing sets.

**Fix.** They read only the losses that were added since the last round.

**Test.** `test_each_loss_is_written_once_also_that_of_an_earlier_version`, for the order; nothing tests the time.
