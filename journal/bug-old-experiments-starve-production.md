# Ended experiments took all request slots

An independent model that tested the agent found it. After 34 experiments, a member was saved in 0 of 60 production rounds.

**Cause.** The agent held a long poll for each experiment that it had ever joined.

**Fix.** An experiment without a run waits until the production view lists it, so at most nine polls are open.

**Test.** `TestExperimentsThatTheClusterDoesNotListTakeNoRequestSlots`.
