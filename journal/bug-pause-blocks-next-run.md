# A paused or long download kept a member out of the next run

**Found by** an independent model that tested the member agent.

**How it showed.** At version 25 of a run that fitted its link, the agent was still in the previous run and repeated that run's complaint.

**Cause.** Downloads and their pauses hold the mutex that entering a run needs, and watched only the version number.

**Fix.** A view that names another run cancels the download, and entering a run resets the link's measurements and report.

**Test.** `TestMemberEntersTheNextRunWhileItsDownloadIsBlocked`.
