# The result became final while trainers were evaluating

**Found by** an independent model that tested rounds with hostile members.

**How it showed.** A damaged last version became final after `run create`, after a follower paused for 5 s, and when the trainers had evaluated no
earlier version.

**Cause.** `run create` did not wait. The wait measured a loss of contact from the start of the request, and covered only members with an earlier
report.

**Fix.** The state machine refuses a new run while a result is pending, and all requests share one wait. It covers every voter, and gives each 15 s
from its last contact. A member that never evaluates ends it by requesting the result. A first version also awaited the trainers of a run that had not
trained, so one that was still reading its contracts delayed `run continue` by ten minutes.

**Test.** `TestNextRunWaitsForTheEvaluationOfTheLastVersion`, `TestEvaluationWaitEnds`, `TestUntrainedRunAwaitsNoEvaluation`.
