# After a restore, honest members had refusals in the audit log

**Found by** an independent model that tested the operator's commands.

**How it showed.** The agents' pending uploads were logged as `refused`, `not_found`, against their members.

**Cause.** A restored run is hidden from members, and every conclusive refusal was logged.

**Fix.** An update for a run that a restore has ended or erased is counted without a member.

**Test.** `TestEveryMemberRouteHidesARestoredRun`.
