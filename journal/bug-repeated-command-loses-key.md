# A repeated `member join` or `rotate-key` could destroy the only valid key

**Finder.** An independent model that checked a record of the cluster under faults.

**Symptom.** A command was interrupted, and repeated before its request was committed. The member was then locked out until a reinvitation.

**Cause.** Since [an earlier fix](bug-pending-key-reused.md), a repetition overwrote a pending key that the cluster did not yet accept.

**Fix.** Earlier pending keys are kept until a command completes, and it adopts the one that the cluster accepts. None is offered for enrolment again.

**Cost.** Each refused command leaves one key file, which later attempts probe. After 30 refusals and with a paused coordinator, `join` took 12.5 s instead of 2.2 s.

**Test.** `TestRotationCompletesIfAnEarlierAttemptTakesEffectAfterALaterOne`.
