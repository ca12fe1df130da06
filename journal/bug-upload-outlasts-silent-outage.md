# A command with uploads kept running for hours in a silent outage

**Found by** an independent model that checked the fix for uploads across outages. No release has this bug.

**How it showed.** `run create` had not ended after 1,000 s without any response. By calculation it took about 6 hours, against 15 minutes before that fix.

**Cause.** The uploads keep their longest stall timeout, so each of the command's 60 attempts took three minutes.

**Fix.** The command ends after six stalled attempts without a finished upload.

**Test.** `TestUploadEndsDuringALastingSilentOutage`.
