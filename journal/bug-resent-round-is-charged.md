# A private member paid for a round that only repeated an empty one

**Found by** an independent model that ran `test_empty_rounds_spend_nothing` on loaded cores before this release.

**How it showed.** Three steps were charged for two trained rounds. The agent's ledger had an update for round 4 before that round's delta. Delaying the trainer there repeated it.

**Cause.** The trainer asks whether its last delta is unsent after it has received the task. In between, the agent can send that delta by itself.
It [no longer does so](bug-late-private-delta-invalidates-ledger.md) in a run that requires privacy, but still for a member with its own budget in a pipelined run.

**Fix.** An update of the task's round or a later one also shows that the residual is being sent again.

**Test.** `test_round_for_which_the_agent_has_resent_the_residual_spends_nothing`.
