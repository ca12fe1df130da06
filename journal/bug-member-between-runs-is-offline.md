# A member that enrolled between two runs started the second offline

- **Found by** `TestGeneratorsShareOneRunAndReleaseTheCluster`, before a release had the bug.
- **Symptom:** round 1 counted 10 of 20 members as present, which halved its quorum.
- **Cause:** an enrolment marks a member as a newcomer of the finished run too, which keeps it out of that run's vote. The next run started every newcomer [offline](bug-silent-members-hold-rounds.md).
- **Fix:** only an enrolment before the run's end makes a member offline.
- **Test:** `TestMemberThatEnrolsBetweenTwoRunsIsPresentInTheSecond`.
