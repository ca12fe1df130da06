# A private run got a round after its last one, and never finished

**Found by** an independent model that checked a record of clients' requests against the promises, from another one's lead.

**How it showed.** `run update --set training_seconds=2.5` during the last round of a private run with a duration. That round closed empty, and the next one announced two remaining rounds.
A member that had spent its budget left the run, which then waited for its quorum. No budget was exceeded.

**Cause.** The leader estimated the remaining rounds again from the new planned length. The refusal to extend such a run compares only `duration_seconds` and `rounds`.

**Fix.** The repetition of an empty last round is the last round, unless the duration has changed.

**Test.** `TestEmptyLastRoundIsRepeatedAsTheLastAfterAChangeOfItsLength`.
