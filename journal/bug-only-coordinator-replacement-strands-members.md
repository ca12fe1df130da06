# Replacing the only coordinator stranded every running member

**Found by** an independent model that tested the operator's commands.

**How it showed.** With a paused run, or long rounds, agents kept only the old address, and no round was saved again.

**Cause.** A view request waited until its tag changed, and the tag omitted the coordinators. The old one was removed before the request timed out.

**Fix.** The tag has a digest of the addresses, and a change of the membership wakes the requests within 0.1 s. A member that is offline during the whole replacement must edit `member.toml`.

**Test.** `TestIdleMemberLearnsTheReplacementOfTheOnlyCoordinator`.
