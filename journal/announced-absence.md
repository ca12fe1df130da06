# Members that keep hours

**Problem.** When 4 of 8 trainers stopped cleanly, a round of 2 s lasted until its deadline of 600 s, because the quorum counted them.

| Option | Result |
| --- | --- |
| Drop every member that is out of contact from the roster | not built: whoever can cut members off would lower the quorum and the derived `minimum_updates` |
| A new readiness in the view request | not built: it needs the leader's polls, a rule for the open round and an audit event, which a temporary withdrawal has |
| **A temporary withdrawal with `is_away`** | chosen |

Four rules of a declined run were wrong for an absence:

- A decliner loses its vote. A night shift would then be the majority that selects the result, so a member keeps it while it is away. Keeping it for 16 rounds, like a silent member,
  was wrong: those now pass in two minutes, and 2 of 5 members then decided the result. The cost is that the best version, a pause and the result need a majority of all shifts.
- A decliner lowers a derived `minimum_updates`. With 75 of 100 members away it fell from 20 to 8, and to 4 with 87, where the sum shows most of each update. Members that are away now count in it.
- A round with too few remaining members closes empty. Each restart of an agent in a small consortium would publish an empty version, so the round waits unless another shift could fill a new one.
- A member may rejoin 16 times per version. In a run that waits for that member no version follows, so the limit applies to the announcement.

A hostile majority of one shift could widen the bounds without limit, and end its own weight limits by making rounds empty. Now the medians stay within twice those of all shifts' last reports, and
only a majority of all shifts ends a limit that way. Screening still follows those present: without it, a hostile minority of a small shift, which is more likely, would go unchecked.

A member rejoins only once it has caught up and its trainer asks for a task. Otherwise half of a consortium that returns in the morning would raise the quorum before it could contribute.

## Links below `slowest_link_mbit`

| Option | Result |
| --- | --- |
| Rounds wait for the member, as in 0.5.0 | one link slows all |
| An upload that spans several rounds | not built: an update is bound to its round's step and partitions, which would have to be planned ahead |
| **A smaller update, and a task for each version that arrives, up to 12 behind** | chosen: the cluster needs no rule |

A long round trip must not shrink an update, so the agent subtracts twice its shortest recent small request from each upload's time.

Five real agents with 1M parameters, one of them on a half-duplex link; one run each. A round took 1.1 s in every case.

| Share of `slowest_link_mbit` | Rounds in which it was saved | Longest streak of misses | Its deltas |
| --- | --- | --- | --- |
| 0.95 | 0.55 | 1 | not counted |
| 0.5 | 0.50 | 2 | 13 in 30 rounds |
| 0.25, with updates only up to 12 versions behind | 0.31 | 9 | 8 in 45 |
| 0.25, with updates up to 24 behind | 0.53 | 5 | 9 in 45 |

**A wrong guess:** that only a few members would use that lag. The old limit of one version had also throttled the rounds. With four of five members at 0.15 of the planned link, they held version 4 when
version 16 was published. A lagging member now reports a lead time of 1.25 rounds, so a majority lengthens the rounds; they then held version 13.
