# Refusals beyond eight per round had no record

The project's own tests found it. 8 of 14 forged updates had an audit record.

**Cause.** The limit kept one member from filling the disks.

**Fix.** Each final refusal has a record. Beyond eight per round, a coordinator records and answers one per second and member, so a flood adds at most 86,400 records per day and coordinator.

**Test.** `TestEveryRefusalIsCommittedBeforeItsResponse`.
