# Independent check of a record, for 0.7.0

A model that wrote none of the checked code wrote member clients, the codecs and a checker from `docs/`. They share no code with the product, and are not in the repository.
The checker recomputes every version bit for bit. It reports each of 31 errors planted in a record, and failed a build without `fsync`.

Each series has three or five coordinators, with or without stores. The faults are kills, pauses, cut links, power losses, bad disks and replacements.
The requests include absences, suspensions, revocations, key rotations, concurrent runs, votes, resent and interrupted uploads, and updates over 2 MiB.

| Commit | Series | Versions | Faults | Outcome |
| --- | --- | --- | --- | --- |
| `8688f3aa`, `4aa14243` | about 25 | over 5,000 | about 400 | [One regression in speed](bug-experiment-never-gets-backward-refinement.md) |
| `1683710b` | 6 | 2,443 | 79 | The three reports below |
| `f615dd5a` | 6 | 1,695 | 75 | No violation |
| `7dfe8743` | 9, with agents | | | [A leader without the signing key](bug-leader-without-signing-key-stalls-rounds.md) |
| `7ab924b5`, the release's code | 9, with agents | 2,657 | | No violation |

Four of the nine series have real agents, with private runs, a load balancer, restored directories and expired certificates. They check each coordinate's conservation, and decode updates and ledgers with the product's packages.

Other models, which wrote neither the product nor the checker, judged the reports:

| Report | Verdict |
| --- | --- |
| A run delivered its last version although earlier previews were better | The check's error. Reinvitations had deleted reports, and its clients request no candidate during a run, so the best version rightly stayed behind. The rule is now waived only if the record proves that |
| A round closed one update below its quorum | The checker's error: a member was suspended in it. It now recomputes the quorum |
| No recovery after a power loss during the replacement of a dead coordinator | The known issue of [three coordinators with one down](recovery-quorum.md). The last series kills them instead, so it omits that combination |

A series of 92,506 rounds with three members kept the coordinators at 62 to 91 MiB and 15 to 18 ms a round; their disks grew by 1.3 kB a round.

**Not covered:** the screening's decisions, restores and upgrades under faults, clock steps in a running process, packet loss, and over 150 members.
[The release's other checks](release-check-0.7.0.md) have an upgrade and a restore.
