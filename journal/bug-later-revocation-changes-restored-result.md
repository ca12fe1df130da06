# A revocation after the result changed the restored result

**Found by** an independent model that checked the corrections of the restore, the held-out split and the PDF reader.

**How it showed.** A finished run was backed up before anyone had requested its result. After `export`, the revocation of voters and a restore, the result was another version, in one case a damaged one.

**Cause.** The [restore finalizes a result](bug-restore-delivers-unconfirmed-version.md) after all member changes, and cannot tell which of them preceded the delivery.

**Fix.** As the finder proposed, a backup first makes a result final if the votes have decided on it. If that fails or takes over 2 s, the backup continues without it.

**Cost.** A revocation after such a backup no longer changes the result.

**Still open.** Undecided votes, and, as another independent model showed, a backup with full disks or during a rolling upgrade. Finalizing before the member changes and after them were both tried, and each is wrong for one order of events.
`TestRevocationAfterAnUndecidedResultDoesNotChangeItsRestore` is expected to fail.

**Test.** `TestRevocationAfterTheResultDoesNotChangeTheRestoredResult`.
