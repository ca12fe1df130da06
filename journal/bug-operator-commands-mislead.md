# Small faults of the operator's commands

**Found by** two independent models, which tested the core and the operator's tools.

| Shown | Cause and fix | Test |
| --- | --- | --- |
| `cluster wait` waited for a store that was removed meanwhile | It read the cluster file once. Each check now omits the aggregators that the file no longer lists | `TestWaitIgnoresAnAggregatorThatWasRemovedAfterItsStart` |
| `export` and `run continue` waited silently for the vote | They logged only after a poll of 30 s, and now do after 1 s | `TestExportLogsItsWaitForTheResult` |
| `run update` reported an update without a change | It now says that the run has those settings | `TestCommandsWithoutAnEffectSaySo` |
| `run continue` advised a repetition for deleted weights | It gave that advice for every error | The same |
| `cluster renew` silently accepted a coordinator's new address, which the log never learns | It cannot see whether the data directories are empty, when that is valid. It now warns, and `cluster wait` names the remedy | The same |
| `cluster remove-aggregator` waited for the stores of a lost replica | Its error now names the remedy | None |
