# Trainers of 0.2.0 and 0.3.0 diverged under upgraded coordinators

**Found by** an independent model that tested the operator's commands.

**How it showed.** After the documented upgrade order, the held-out loss rose above the base model's, and the run paused itself.

**Cause.** Release 0.4.0 changed `local_divergence` from a set point to a guard and dropped two limits, without a new protocol level.

**Fix.** The requests of 0.4.0 and 0.3.0 state the same level, so the coordinators cannot refuse by it. But the agents of 0.2.0 and 0.3.0 refuse a
trainer below the view's `protocol_level`, with a message that names the upgrade, and later agents ignore that field. It is now 3. An upgraded leader
opens no round while a coordinator of those releases may still serve views, which also deletes the code that planned for them.

Refusing by the update's header was rejected. Only the old agents fill in the cycle time, but the protocol allows it to any client.

**Cost.** A cluster of 0.2.0 or 0.3.0 trains no round until its coordinators, and enough members for a round, are upgraded. The Python package of those releases
beside a newer agent that is run separately is not recognized; one wheel installs both.

**Test.** `TestNoRoundIsPlannedWhileAReplicaMayDropFieldsOfThePlan`, and `TestRunOfEachReleaseFinishesAfterARollingUpgrade`, which now also trains through an upgrade from 0.4.0, and no longer skips in CI.

**Independent check.** The script that showed the bug now ends with a set-up error, because it takes any exit of the trainer for one. Another independent model
judged the script wrong on that point: its own report accepts a refusal as a fix. With pythia-14m and one member, the 0.3.0 trainer exited in round 4, the first after
the upgrade, with "needs protocol level 3 ...; upgrade the sparsemerge Python package". With the member upgraded too, the same run reached version 22, and its loss
fell from 5.375 to 5.210. The released agent's message blames the run's coordinate map, privacy or objective; its remedy is right.
