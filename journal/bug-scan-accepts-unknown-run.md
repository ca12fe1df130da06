# `--scan-only` accepted an unknown run

- **Found by** an independent model that tested the member.
- **Shown:** a mistyped `--run` left a corpus with all text.
- **Cause:** the scan returned before the name was checked.
- **Fix:** the name is checked first.
- **Test:** `test_trainer_refuses_an_unknown_experiment_and_creates_no_directory`.
