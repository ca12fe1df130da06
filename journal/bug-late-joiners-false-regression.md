# Members that joined late paused a healthy run

**Found by** an independent model that tested rounds with hostile members.

**How it showed.** Every member's loss fell, yet the run paused and delivered version 6 of 22.

**Cause.** A member without a reference was compared with the other members' median gain.

**Fix.** The [new rule](result-votes.md) compares a member only with itself.

**Test.** `TestMajorityOfNewcomers`, `TestHealthyRunDeliversItsLastVersionWhateverAMinorityReports`.
