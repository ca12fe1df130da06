# A key rotation reveals runs with `--members`

- **Found by** an independent model that tested the operator's tools.
- **Shown:** an outsider's evidence had the id, version and manifest digest of such a run.
- **Cause:** the signed epoch lists the last manifest of every run.
- **Open,** and not attempted. Hiding them under a hash of the id changes the signed format, which every verifier reads.
