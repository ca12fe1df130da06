# `evidence` and `member evidence` failed with `gone` on a running run

- **Found by** independent models that tested the operator's tools and the stores.
- **Shown:** the export failed if its last version expired during a member's download, or before the operator's plan.
- **Cause:** that version was fixed at the start, although neither command names one.
- **Fix:** the export starts again at the newest version. If that expires too, it ends at the newest checkpoint, which is one download and cannot expire.
- **Second find:** it gave up if that newest version expired before its plan was requested, or if the newest checkpoint was not later than the failed version. It now continues while the run advances, for ten attempts.
- **Open:** it ends with `gone` if every request outlasts the retention. `TestEvidenceOutlastsVersionsThatExpireBeforeTheirPlanIsRequested` has both cases.
- **Rejected:** a lease for members would let them decide what the disks hold.
- **Test:** `TestEvidenceMovesToALaterVersionIfItsOwnExpires`.
