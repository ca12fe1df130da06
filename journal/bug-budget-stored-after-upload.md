# The Python API uploaded an outbox before it stored the budget

**Found by** an independent model that tested a member's restrictions and restarts.

**How it showed.** A program with `PrivateTraining(epsilon=3)` first sent the update that it had trained without privacy.

**Cause.** `get_adapter_config` starts the agent, and only `iterate_rounds` stores the budget.

**Fix.** See [the hold](bug-removed-contract-sent.md). An old copy of the directory does not upload its outbox either, because the original may have
withheld it.

**Test.** `test_agent_is_held_until_the_loop_has_stored_its_restrictions`.
