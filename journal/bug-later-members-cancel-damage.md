# Members that enrolled after a run cancelled its damage verdict

**Found by** an independent model that tested the [new result rule](result-votes.md) before its release.

**How it showed.** All six members found the last version damaged. Eight firms enrolled, one of them reported, and `export` delivered the damage.

**Cause.** That report made all eight voters, since a finished run records no absence. The run then seemed to be one that most voters do not evaluate.

**Fix.** A report adds no voter to a run that has ended. Voters that joined after the newest confirmed version count as not evaluating only after three saved updates.

**Tests.** `TestLastMinuteMembersDoNotCancelDamage` and `TestLaterMajorityThatNeverEvaluatesGetsTheLastVersion`.
