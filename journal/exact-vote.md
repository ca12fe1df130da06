# Only exact scores of most members deliver a version

**Problem.** The [paired evaluation](paired-evaluation.md) had three ways around a download: a shortcut without a vote, an older score in place of the best
version's, and a nominee that won unless it was refuted in time. With default settings, each delivered a damaged or much worse version.

**Decision.** A version other than the start is delivered only if most of a fixed electorate has reported exact scores, on one sample, that show it no worse than
the start. `comparison.VerifyVersion` is that rule; the result, an active run's export and the conversion of old runs all use it.

- **The electorate** is [the run's members](two-sets-of-members.md). Silence removes nobody, and nobody joins after the end. Only the operator can change it then.
- **The state** has the nominee, the last confirmed version and the last refuted one. A selection names the revision from which it was planned, so a delayed one is dropped.
- **Nomination closes** with the first exact score of the last version, because a trainer asks for its candidates once.
- An older score still serves as the reference of a warning or a pause, which accept nothing.

| Option | Why it was not taken |
| --- | --- |
| The exact last version replaces a nominee whose preview it beats | It saves the second download, but a preview then decides the comparison. |
| A substitute reference within a few versions of the best | One version can hold most of the gain. |
| An active run exports its last confirmed version | With previews that is usually the start, so a script would get an untrained adapter with exit code 0. |
| `run continue` refuses every undecided result | Without a nominee it does what it did before, and warns. It refuses where it would now lose more. |
| Members that are away, silent or private leave the electorate | Three hostile members of seven then decide once two honest ones cannot vote. No rule can tell that from three honest voters, so such a run stays undecided. |
| An abstention counts as a rejection | A few private members and one false report would make the start the result. It only lets a confirmed best version win. |
| A replaced run of an earlier release is undecided | It has no scores to check, and no trainer can vote on it. Its result stays, marked as unverified. |

## Costs

**At the end,** a voter also downloads the best version, unless that has the last one's weights or most voters decide first. That is a checkpoint and up to 31 deltas, which
equal another checkpoint: 256 to 512 s at 40M parameters and 5 Mbit/s, after the 240 s of the last version (calculated). Downloading the best version first, and the last
from it by deltas, would save most of those 240 s. It was not built: the best version is [now a refinement of the last](exact-result.md#the-nominee).

**During a run,** members that skipped the best version download it once it lags by more than 8 versions. The table has 21 simulated members with intervals of 1 to 8,
over 200 versions and 20 seeds.

| Losses | Downloads per member, before and now | Mean lag of the best version, before and now |
| --- | --- | --- |
| Falling | 0 and 0 | 1.08 and 1.15 |
| Falling, and a third report a rise | 0 and 0 | 2.28 and 2.31 |
| A noisy plateau | 0 and 0.44 | 34 and 37 |

The recorded run with 400 members asks nobody during the run. Its best version is now 14, where it was 13, and the 135 members without the start must evaluate that for a result.
A run that ends within 8 versions of such a best version can deliver it in place of a slightly later one.

**Availability.** A run is undecided, and does not pause, while half of its members never evaluate. Members without a trainer used to leave the electorate.
If the voters that a result needs crash at the end, `export` waits for the whole time limit, where it waited 15 s. A voter without a report is awaited for 15 s, not 3 s,
unless it asks for the result. The selection takes 1.2 ms for 400 voters and 11 ms for 4,000, on a loaded machine.
