# A running trainer of 0.6.0 never answers a new agent's check

- **Found by** an independent model that tested the corpus's fixes.
- **Shown:** beside an upgraded agent, a trainer whose steps outlast a round was not saved for 60 s, in one of two runs.
- **Cause:** the agent takes one update from its residual per check, and that trainer confirms none.
- **Fix:** none in the code, because an update without a check is the leak that the rule prevents. The upgrade step stops the trainer first.
