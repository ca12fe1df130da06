# Budgets across rounds and runs

The ledger held one Renyi divergence, at an order that the first run chose, and one limit for all runs. A round spent the
remainder over `rounds - round + 1`. That gave three faults. A round's number counts empty rounds, so an outage spent
everything. A pilot's limit became the member's for ever. And after a run at a large epsilon and a low order, such as 2, a run
at epsilon 3 had a negative limit, because the conversion alone costs about 15 at that order.

## The order

| Option | Result |
| --- | --- |
| Record all orders, and allow a round if any order does | Standard for fixed parameters. The Renyi filter's proof needs an order that does not depend on the outputs, and ours would. Not built. |
| The same with delta divided among the 23 orders | Valid, and the least code. At 50,000 contracts, batch 256 and 400 steps, the noise rises from 0.552 to 0.581 at epsilon 8, from 0.774 to 0.832 at 3, and from 1.236 to 1.378 at 1. |
| Record all orders, and give each budget its own (chosen) | The noise of a single run is unchanged. Recording a round takes 10 to 33 ms with its fsync. |

A changed `--epsilon` needs a new order. It is the best one for the schedule that was planned before the first release,
so it depends on no output. It can be worse than the best order if later runs sample at very different rates.

Reporting the spent epsilon at the best of all orders was tried, and failed the test of an old ledger: a used-up budget
showed less than its limit. The report uses only the orders of the budgets.

## Who set the limit

Having `--follow` decline private runs would leave a pilot without members. Instead a run's budget binds only that run.
The cost is that a later ordinary run exposes the same contracts; the trainer logs that, and `--epsilon` prevents it.

## Empty rounds

Waiting would deadlock, because the round needs the member's update. The member submits zeros, and the agent selects again
from the residual. Doing so after every unsaved update was rejected without a measurement: at a quorum of 60% it would skip
about 40% of the training, and a late delta is released by a later round anyway.

## Runs with a duration

A round's share follows the progress since the member's last charged round and the estimate of the remaining rounds, so an
error in one estimate is spread over the rest. In one run of 40 s with three trainers and a tiny model, each spent epsilon 8.000
in 20 rounds, with noise multipliers of 4.2 to 4.9 from round 2 on. Round 1 was planned for 60 s, longer than the whole run, so it
spent half of the budget at 1.04. That loss is at most one planned round's share: 0.2% of a run of 8 hours, by calculation.

## Ledgers that do not record who set the limit

A limit equal to the first run's suggests that the run set it, but a member may have passed the same value, and guessing wrong would send an
update without privacy. The member therefore declares it, with `--no-epsilon`. Until then the trainer exits without leaving the run, which could not be undone.
