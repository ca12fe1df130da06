# A running agent recreated a deleted experiment

- **Found by** an independent model that tested the agent.
- **Shown:** the directory was back within 5 s, and the member still followed the experiment after a restart.
- **Cause:** the agent looked for deleted experiments only at its start, and its downloads created missing parents.
- **Fix:** downloads require the directory, and the agent ends the run within a second of its deletion. A first attempt guarded only the specification: it passed the reproduction, but not the test.
- **Test:** `TestRunningAgentLeavesAnExperimentWhoseDirectoryIsDeleted`.
