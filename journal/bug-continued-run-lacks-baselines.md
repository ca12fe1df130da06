# A continued run delivered damage if most trainers missed version 0

**Found by** the model that wrote the [new result rule](result-votes.md). An independent model that tested it proposed the fix.

**How it showed.** A result with the loss 2, against the base model's 4, was continued. The next version had the loss 3, and was delivered.

**Cause.** Without a report of version 0, a member's first report was compared with the base model.

**Fix.** If version 0 has the specification and the weights of the previous run's result, and the members had accepted that, their baselines carry over.
Each is still the member's own report on the same sample. It is used only if that member does not report version 0.

**Limit.** A run from an adapter that was trained elsewhere, or from an older run, has no such reports. Neither have members that join after the damage.
A minority's reports of version 0 cannot replace them, since one false report would then discard a healthy run.

**Tests.** `TestContinuedRunComparesFirstReportsWithThePreviousResult` and `TestBaselinesOfThePreviousResultReplaceMissingReportsOfVersion0`.
