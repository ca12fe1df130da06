# A command with uploads kept running for hours in a silent outage

**Found by** an independent model that checked the fix for uploads across outages. No release has this bug.

**How it showed.** `run create` had not ended after 1,000 s without any response. By calculation it took about 6 hours, against 15 minutes before that fix.

**Cause.** The uploads keep their longest stall timeout, so each of the command's 60 attempts took three minutes.

**Fix.** The command ends after six attempts that time out without a finished upload.

**Failed attempt.** At first only the stall timeout counted. Another independent model dropped all packets on a real link, and the command still ran after 10 minutes:
from the second attempt on, the dial timeout of 30 s comes first. The test had no dialer.

**Tests.** `TestUploadEndsDuringALastingSilentOutage` and `TestUploadEndsIfNoConnectionCanBeOpened`.
