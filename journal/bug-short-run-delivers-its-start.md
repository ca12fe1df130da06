# A short run of CPU members had no version to fall back on

- **Found by** the [acceptance runs](paired-evaluation.md) of release 0.6.0: the best version of a run of 36 rounds stayed version 1.
- **Cause:** evaluations took at most 2% of the time, so a member that needs 20 s for one evaluated none in ten minutes. A rejected last version then discarded the run.
- **Fix:** the interval stops doubling where the run would have fewer than three evaluations, if they take at most 10% of the time. Long runs are unchanged.
- **Test:** `test_a_slow_member_evaluates_some_versions_of_a_short_run`.

Six real trainers of pythia-14m ran 30 rounds, with `learning.gain=200` after version 24. They delivered version 16 before the fix, with a test loss of 3.976, and version 24 with it, at 3.912. Each is one run.

**What remains.** A run that lasts under 10 to 20 evaluations still has none that is planned (`TestShortRunWhoseLastVersionIsRejectedDeliversAnEarlierOne`, an expected failure). Six members with 4,096 tokens each also [misjudge a change of 0.01](bug-refresh-gains-nothing.md), which only a larger sample would prevent.
