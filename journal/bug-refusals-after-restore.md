# After a restore, honest members had refusals in the audit log

**Found by** an independent model that tested the operator's commands.

**How it showed.** The agents' pending uploads were logged as `refused`, `not_found`, against their members.

**Cause.** A restored run is hidden from members, and every conclusive refusal was logged.

**Fix.** A request for a restored run is refused before admission. After the restore of a run, an update for an unknown run,
which may have been created after the backup, is counted without a member.

**Test.** `TestEveryMemberRouteHidesARestoredRun`.
