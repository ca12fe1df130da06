# A restore restarted a file after a long outage

- **Found by** the project's tests.
- **Shown:** over a link that worked for 5 s in every 25 s, a file of 30 MiB never finished. Shorter outages resumed already.
- **Cause:** an upload stayed resumable for twice its duration, which suits members, for whom a round waits.
- **Fix:** the operator's files stay resumable for 5 minutes.
- **Tests:** `TestUploadOfOneBlobResumesAfterOutagesThatFarExceedTheUptime`, `TestOnlyTheOperatorsUploadResumesAfterAnOutageOfMinutes`.
