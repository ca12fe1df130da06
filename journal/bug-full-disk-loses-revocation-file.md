# A revocation during a full disk never reached `revocations.json`

- **Found by** an independent model that tested the operator's tools.
- **Shown:** space returned, and the data directories were later emptied for a restore. The empty cluster obeyed the revoked operator certificate.
- **Cause:** a coordinator wrote the file only when its revocations changed, so a failed write waited for the next revocation or restart. `signed-revocations.json` had the same fault.
- **Fix:** a coordinator repeats a failed write each second.
- **Test:** `TestRevocationFilesAreWrittenOnceTheDiskAllowsIt`.
