# Bounding the member directory

**Problem.** The ledger in `state.db` grew by 1 to 2 kB per round, which is 6 to 12 MB a day with rounds of 15 s. Its receipts are a
member's evidence against an operator who drops an update, and its events let a checker replay the residual.

| Option | Flaw |
| --- | --- |
| Smaller records | They still grow |
| Delete the records of earlier runs | One run can last for months |
| Retain only the newest records | The operator can drop an update and wait until its receipt expires |
| Compare each receipt with the manifest that the download fetches | A catch-up skips manifests, a receipt can arrive after its manifest, and stored ledgers were never compared |
| **Retain 4,096 records, and compare each receipt with its manifest when it expires** | One more request per round, for a signed excerpt, from about round 2,000 on |

Only the last was built. The limit covers a run of 8 hours, in which nothing changes. A conflicting receipt is appended again, so
`verify` still fails on it. The receipts of a run that ended with a restore of the cluster expire unchecked, because members can no longer read its manifests.

In 6,000 rounds of one real agent, `state.db` had 1, 2 and 4 MiB after 500, 1,000 and 2,000 rounds, and then stayed at 4 MiB.

| Other content | Growth |
| --- | --- |
| `tensors/` | None: each log has at most 32 files |
| `privacy-ledger.json`, the list of retired runs, `adapters/` | One entry per run, and none per round. Each is needed: a spent budget, a defence against rollbacks, a result |
| `tensorboard/` | It grew in every round. The interval between points now quadruples whenever the round number doubles beyond 4,096, so a run's curve has at most 6,144 points. Doubling it would still grow with the logarithm, and rotating files would lose the start of the curve |
| `training.json`, `*.position`, `exclusions.txt`, the contract digests, the corpus | None per round |
