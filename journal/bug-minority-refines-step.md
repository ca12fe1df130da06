# A minority refines the step while the others pause

**Found by** an independent model that checked the fixes to round planning.

**How it showed.** While nine honest trainers paused, 4 of 13 members sent empty updates, and the step fell by a factor of up to 16 to the power 12.

**Cause.** The [refinement](bug-plans-that-cannot-save.md) follows any `minimum_updates` senders.

**No fix exists** that keeps the promise of progress. In one run, 4 of 13 members are honest and have residuals that are K times smaller than the others
reported, and the others pause. Progress requires a step K times finer. In another run those four are hostile and send the same messages. The coordinators see the same
history, so they plan the same step. Any limit F on the minority's factor stalls the first run for good once K is well above F.

**Failed attempt.** Refining only if a majority of the roster has sent updates passes the property test, whose seeds lack this case, but stalls the first run:
`TestAnHonestMinorityWithSmallResidualsIsSavedWhileTheOthersPause`.

**What is limited.** Members that screening has limited [no longer refine the step](bug-minority-lifts-limits.md) alone. The bounds do not rise, and the first saved round
restores the step. That round learns almost nothing, and what it does not send stays in the residuals.

**Tests.** `TestNoMinorityRefinesTheStepWhileTheOthersPause` is expected to fail. `TestARefinedStepLastsForOneRoundOfHonestUpdates` shows the limit.
