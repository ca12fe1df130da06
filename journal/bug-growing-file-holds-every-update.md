# A growing file kept a member out of the rounds without a message

**Found by** an independent model that checked the fixes to the member agent and the trainer.

**How it showed.** A line was appended to a JSON Lines file of 1,500 contracts every 0.2 s. In 30 s the member saved no update, where the trainer of 0.4.0
saved 24. The log said "no problems" after each scan. Updates resumed once the file stopped growing.

**Cause.** The hold ends only after a scan during which no file changed.

**Fix.** Only the silence is fixed: the trainer warns after each such scan. Until it has read the file again it cannot tell an appended contract from a
removed one, so an upload at that time could hold a withdrawn contract's training.

**Cost.** A file that changes during every scan keeps the member out of the rounds. The privacy guide says to exclude it.

**Test.** `test_change_during_the_scan_continues_the_hold_with_a_warning`.
