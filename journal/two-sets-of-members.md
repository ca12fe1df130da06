# Two sets of members

**Problem.** [Announced absence](announced-absence.md) gave "the members" a second meaning. Rules counted the roster, the available members, the reporters or the contacts, and each gap had its own
compensation. While some were away, 35% of the members moved the bounds by a factor of 10,000 or more, or got every honest member limited.

Safety now counts the run's members, and pace the present ones. A round stores both sets, its quorum share and its limited members, so nothing that happens later changes its terms.
Except where a number is given, the options were compared by reasoning and in the state machine's tests.

## The quorum

| Option | Result |
| --- | --- |
| Drop members that are out of contact from the roster | not built: a gap of 3 s at the opening would cost a member the round |
| Lower the open round's quorum when members lose contact | not built: a failover would close rounds early |
| Omit members that keep missing their timeouts | not built: a slow honest cohort would lower the quorum, which makes the next slowest late |
| Keep them in the roster, and plan the quorum from those that are ready or were just saved | built first. After the loss of a leader, 30 of 400 healthy members counted as absent, and a round closed at 222 updates |
| Omit an absent member that has missed three rounds | built second: clients that poll only once per round were absent at the wrong moment, and a round closed at 203 |
| **Omit it only after three missed rounds without any contact, or one that reached its deadline** | chosen. A quorum of 100% omits nobody |

Members that stay ready are omitted [after two deadlines](bug-silent-members-hold-rounds.md).

**Costs.** Whoever cuts members off lowers the quorum, though not `minimum_updates`. Members that decline now raise a derived minimum, so a run that most decline needs `--members`.

## The step and the bounds

| Option | Result |
| --- | --- |
| One median of all members | not built: with a small night shift, the day's old reports would set the step |
| **The roster's median, within a factor of 2 of that of all members** | chosen. An old report is scaled as the recipe's estimate has changed, or it would hold the step up during the annealing |

Members that never report [pinned both](bug-unreported-half-empties-rounds.md) at first. The correction after an empty round used to lower the bounds too. A minority can cause empty rounds, so it now lowers only the step.

## Screening

| Option | Result |
| --- | --- |
| Add an agreeing score for each missing member | not built: it shifts the median score, and weakens each detection while anybody is away |
| Require that those without evidence against them are a majority | not built: a hostile shift could accuse the honest members one at a time |
| **Keep the scores, and count opposition only if the opposed members are a majority of the run's** | chosen, at first [only while members send nothing](bug-minority-of-the-run-limits-honest-members.md) |

**The cost:** while the honest members that send are no majority, sign flippers are not limited. They [cannot be told](bug-lone-flipper-unlimited-in-shift.md) from the honest members of a hostile shift.
The first count of opposed members was [too strict](bug-flippers-unlimited-despite-honest-majority.md) and [too lax](bug-weak-agreement-lets-shift-limit-honest.md) where members agree weakly.

## Left as it was

- An absence does not carry over to a new experiment, because a trainer stops for one run. A client that never ends it there would stay away.
- Reported lead times still extend a timeout to 3 s or twice the median, and without reports a silent member still doubles a late quorum's round. A slow honest member looks the same, and its inclusion needs that time.
  Forgetting the lead time of a member that has missed a timeout was considered and not built: a hostile one would send just before it.
- A turn that a member misses sends it to the back of the queue. At a quorum of 20%, one miss so costs 9 rounds. Two further turns at the front would let 45% hostile members make every honest one wait 9.5 rounds.
