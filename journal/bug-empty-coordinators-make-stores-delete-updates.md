# Coordinators that started without their disks made the stores delete saved updates

- **Found by** an independent model that tested the operator's tools.
- **Shown:** the coordinators formed an empty cluster, whose leader knew no run, and the stores deleted their files within 5 s.
- **Cause:** a store deleted the files of unknown runs.
- **Fix:** it [keeps them](payload-references.md).
- **Test:** `TestPayloadIsDeletedOnlyAfterItsRoundHasExpired`.
