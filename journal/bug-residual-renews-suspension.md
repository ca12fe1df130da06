# A member's old residual renewed its suspension

**Found by** a developer whose cluster test failed under load, and who changed the test's decay and trainer mode to avoid it.

**How it showed.** With real agents and the default settings, a member sent sign-flipped deltas of 100 times the usual size until it was suspended,
and honest ones afterwards. Its first update after the return suspended it again.

**Cause.** The bounds leave most of an inflated delta in the residual, which decays by only 3% per saved update. Screening judged that residual.

**Fix.** The view has `member.last_suspension_round`. Once that suspension has ended, the agent takes no update from the residual alone, and discards the residual in the
commit that records its next task, with a `discarded` ledger event. No task is dropped, so trainers need no change. The number is durable on both sides, so an agent that was
down during the suspension discards too. The evidence rules are unchanged, and an attacker could always empty its own residual.
The load generator's conservation check accepts such a discard only if the audit log has its suspension.

**Failed attempt.** A discard at the start of a weight limit too. It spared a member the suspension, but in one of 12 simulated runs with repeating attackers, one regained
its weight for five rounds, because its first updates after the discard did not repeat.

**Cost.** A wrongly suspended member loses its residual. A simulated former sign flipper was limited until round 36 in a seed where it had recovered before round 35.

**Still open.** A member that is only limited keeps its residual, which can cause one suspension. Above the suspension limit, every update suspends, and an honest one
cancels little evidence: see `TestMemberIsNotSuspendedAgainAfterALongAttack`. With real agents, a member that repeated inflated
deltas for about four rounds regained its weight at version 50. `TestScreeningLimitsTheWeightOfRepeatedUpdatesUntilItsMemberAgrees` uses the default settings with repeated spikes, which leave little residual.
Its case with a constant dense delta keeps a decay of 0.1: with the default, that member caused no evidence in 30 rounds.

**Tests.** `TestSuspendedMemberDiscardsItsResidualAndIsNotSuspendedAgain` in `test/operator`, and `TestMemberIsNotSuspendedAgainAfterItsLastBadDelta`.
The simulated attacks run with and without the discard.

**Second reader.** An independent model found the test of the weight limit stricter than before, because it keeps the old case with the same delta, decay and limits, and adds one.
