# An experiment's later scan withheld all of production's contracts

- **Found by** an independent model that tested the fix for [common text across runs](bug-experiment-decides-common-text.md), of which it is a regression.
- **Shown:** production lost 40 leases whose form it had found common.
- **Cause:** it had not stored its decision on another run's file.
- **Fix:** production always stores it.
- **Test:** `test_later_scan_of_an_experiment_keeps_the_common_text_of_production`.
