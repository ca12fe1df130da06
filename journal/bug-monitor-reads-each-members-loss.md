# A copy of `monitor/` read each member's loss gain

- **Found by** an independent model that tested the operator's tools.
- **Shown:** `status --json` with the monitor's certificate had each firm's `loss_gain` and `token_count`.
- **Cause:** both roles got the same status.
- **Fix:** the coordinator removes gains, tokens and refusal messages, which can quote a norm, for every role but the operator.
- **Test:** `TestEachRunKeepsItsOwnFiguresAndTheMonitorReadsNoStatistics`.
