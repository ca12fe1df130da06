# Known limits without a fix

Every known limit of 0.6.0 was reviewed for 0.7.0. Those that were fixed or tried have a `bug-` file. This lists the others, with the reason.
Unless a row links a measurement, the reason is an argument and no fix was built.

## No fix can exist

| Limit | Why |
| --- | --- |
| A node, member or auditor that has missed a revocation or a rotation trusts the old key. A revoked coordinator can send such a node false revocations | The old key's holder sends the same bytes as an honest cluster; see the [proof](revocation.md#what-cannot-be-achieved). Asking a majority would exclude members that reach one coordinator, and auditors work offline |
| Three coordinators with one down wait after a reboot; an override or two rolled-back disks can lose updates | The [enumeration](recovery-quorum.md) accepts exactly the safe cases |
| A restore loses the versions since the backup, and the members' keys | [Nothing that survives](backup-and-restore.md) can be trusted to supply them |
| A sudden starvation costs an election | The first long silence looks like a partition. A longer first timeout delays [every failover](election-timer.md) |
| A restored machine hides spent budget if the cluster has lost its count too | No record of it remains |
| A text in k contracts multiplies epsilon by k | That is the definition of a [unit](privacy-unit.md) |
| `verify` cannot show invented members or chosen weights | The operator enrols members, and signs the evidence |
| A suspension of 0.1.0 that quotes the screening's reason; a revocation that ended a suspension; a key that was rotated before 0.5.0 | Snapshots of those releases lack the information, and their logs must replay as they were applied, or replicas diverge |
| `run continue --objective chat` cannot check the model of a 0.5.0 run | Its specification does not record the template |

## A fix would be a new design

| Limit | What it needs |
| --- | --- |
| The operator reads updates, small rounds show entries, and a member can tell who owns a known text | Secure aggregation of sparse updates, or [noise](differential-privacy.md) by default, which costs over half of the gain |
| A private run's result is chosen on public text | Scores on contracts, which spend budget |
| Screening misses backdoors, tuned attacks and large coalitions | More than [signs on a sample](screening-by-loss-saved.md) |
| Manifests and the audit log grow by 1.3 to 1.4 kB a round | Deleting evidence. 92,506 rounds kept memory and the round time level |
| A loose first run sets a loose policy | A [policy](member-policy.md) that each firm must write before it joins |
| Behind a load balancer, a member cannot leave a slow coordinator | [Routing by name](load-balancer.md), which the firewall must admit |

## The alternative is worse

| Limit | Trade-off |
| --- | --- |
| A hung share or an unreadable excluded path stops updates | Sending would risk withheld text |
| An excluded form withholds other contracts | The [weights](exclusion-by-content.md) err toward leaving out |
| Successive faults lengthen a failover to 3.7 s | Fixed timeouts lost the leader [under overload](overload.md) |
| A corrupt blob that nobody reads is found hourly | Each pass reads every blob |
| `cluster rotate-key` repeats while runs publish | [Holding the rounds](key-epochs.md#where-an-epoch-starts) lets an interrupted command stall them |
| `AutoPeftModelForCausalLM` cannot load an adapter of a multimodal checkpoint | [The other class](chat-records-and-architectures.md) made stored adapters unusable |
| Without BBR, loss slows a path | It is [the kernel's](lossy-links.md) setting |

## Missed goals with earlier attempts only

[DiLoCo's loss](learning-ideas.md), [repeated data](repeated-data.md), [lost servers](lost-server-rounds.md), [a distant trainer](slowest-link.md), `learning.decay=1` and very dominant directions had no new attempt.
