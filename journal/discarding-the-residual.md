# Discarding what was learned from withdrawn contracts

A withdrawn contract's effect stayed in the residual, the outbox and the start point. Training that preceded `--epsilon`
stayed there too, which is why that flag was refused within a run. One mechanism now serves both. Only the chosen options were built.

| Question | Rejected | Chosen |
| --- | --- | --- |
| How the agent learns of it | A request, which arrives after a starting agent has uploaded its outbox | Files, read before each upload, task and delta. With an outbox, the trainer scans before it starts the agent |
| The outbox | Dropping it. If the cluster had saved it, the directory would look like an old copy | Withholding it until the manifest resolves it, unless [its last byte is unsent](bugs-rounds.md#a-round-that-needs-a-withheld-update-waits-for-its-deadline) |
| Detecting a withdrawal | One digest of the corpus, which would discard after every addition. The scan's deletions, which `--scan-only` or a rebuild would hide | The digests of the contracts at the last start of training, 8 bytes each |
| A restore from before `--epsilon` | Counting the flag as a ledger entry. Passing it again would then hide a lost entry | Counting it as an exclusion pattern in the state mark |

The optimizer state and the unsubmitted change exist only in the trainer's memory, so a running trainer loads its model again after a withdrawal.

**While the trainer runs**, it compares the stored signatures of its files before each submission, and scans again only after a difference. Listing
all files in every round would stall a large member, and file system events do not cover network shares. The check therefore takes 1% of the time,
and continues in the next round. A scan that finds no contract missing, as after `touch`, discards nothing.

**Missing or damaged digests** count as a withdrawal. That costs one residual at the first start after an upgrade, and nothing for a new member.
