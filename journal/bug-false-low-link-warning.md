# `store_link_low` named coordinators that had set nothing

- **Found by** an independent model that read the fix of the status.
- **Shown:** three stores at 10,000 Mbit/s made `status --strict` fail for three coordinators at the default.
- **Cause and fix:** the check had its own upper median, and now uses the project's lower one.
- **Test:** `TestFastStoresCauseNoWarningAboutAsManyCoordinators`.
