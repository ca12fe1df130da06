# A renewal accepted another number of coordinators

- **Found by** an independent model that tested the operator's tools.
- **Shown:** after two coordinators were added to `cluster.toml`, the loss of one of the three voters stopped all rounds.
- **Cause:** the nodes count majorities by their configuration, and the log's voters had not changed.
- **Fix:** `cluster renew` compares the number with the nodes' present configuration. The majority for a payload follows the log's voters.
- **Test:** `TestRenewalKeepsTheNumberOfCoordinators`.
