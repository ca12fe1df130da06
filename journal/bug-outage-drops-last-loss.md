# An outage of over two minutes dropped the last losses, and the wrong version became final

**Found by** an independent model that tested the core under outages.

**How it showed.** Two coordinators were down for 135 s while the trainers reported the last version. Every agent logged `evaluation not delivered`. The result was version 8 of 15
in a healthy run, and the damaged version 20 in another. 3 of 3 runs, and also on 0.4.0.

**Cause.** The agent gave up a report after two minutes, and nobody repeated it. A restart of the agent or a hold lost it too, and a request for the result could overtake it.
An agent that had started during the outage refused the losses of a member with its own budget, because it had no view that showed a private run.

**Fix.** A report has no timeout, and the agent requests the result only once none is pending. If a hold or a restriction has canceled one, that request fails once with 503.
The Python trainer sends the last loss again before each request for the result. It first checks its contracts, and sends nothing after a change of the discard request or of the exclusions.
An agent without a view checks the run's privacy before the delivery.

Storing the loss in `state.db` was rejected: it changes the format, and only the trainer knows after a restart whether a contract was withdrawn.

**Cost.** One more check of the contracts and one more report per run. Another trainer must repeat its loss itself to survive a restart of the agent.

**Not fixed.** An agent of 0.4.0 still drops a report after two minutes. Beside a silent coordinator an outage of 70 s sufficed for that, and the result was wrong; with 33 s it was right.

**Test.** `TestLossPrecedesTheRequestForTheResultAfterALongOutage`, `TestRestrictionCancelsALossAndFailsOneRequestForTheResult`,
`TestAgentWithoutAViewSendsTheLossOfAMemberWithABudgetOnlyInAPrivateRun`, `python/tests/test_last_report.py`.
