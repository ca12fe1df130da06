# Contracts that returned after an interrupted scan were never used

**Found by** an independent model that tested the trainer, and by one that tested the document readers.

**How it showed.** A share was absent in a scan that was stopped during the grouping. After its return, its contracts were counted but neither trained on nor held out.

**Cause.** The checksum of the last grouping matched again, so the new rows got no unit.

**Fix.** The grouping also runs if a contract has no unit.

**Test.** `test_contracts_that_return_after_an_interrupted_scan_are_used`.
