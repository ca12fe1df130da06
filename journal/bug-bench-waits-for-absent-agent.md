# `bench` reported a stall after shifts with agents

- **Found by** a model that fixed the rules for absent members.
- **Symptom:** `bench --shift-rounds 3 --agents 2 --rounds 12` ended after two minutes with an availability violation.
- **Cause:** the final check waits for a task of each agent, without running rounds. An agent that has just returned is not in the open round's roster, and gets none.
- **Fix:** with shifts, rounds run during that wait.
- **Test:** `TestBenchChecksAgentsThatWorkInShifts`.
