# Keeping one member's update out of a version

**Problem.** With ten members enrolled and one training, every version was that member's update. A saved update must be
merged, so the check has to precede the first `saved`.

| Option | Flaw |
| --- | --- |
| Save, and publish nothing if too few were saved | breaks the receipt |
| Count the open requests | they are on different replicas, and a client that retries is not waiting at the same moment |
| Replicate only an intent, and save on the retry | a member that never retries leaves the others exposed |
| **Replicate the update as pending; the entry that completes the minimum saves all** | chosen |

**Nearly empty** is below 5% of the entry limit. Levels are integers, so entries cannot be made small. A threshold
relative to the other updates was rejected, because three empty updates would satisfy it. The value is a judgement, not
a measurement: at `step_ratio` 2, a member with a tenth of the median weight sends about that many entries.

Four deadlocks shaped the rules:

- Nearly empty updates could fill the quorum, so they take no slot until the minimum is reached.
- With a quorum of three, a light member would then never be saved. With a reservation it is saved above the quorum.
- The lightest of three members could be too light ever to count, so the weight cap then follows its weight.
- A step that is far too large makes every update nearly empty, and only statistics correct the step. Those of pending
  updates therefore count.

**The weight cap** is a multiple of the median, which needs no iteration and works for any roster size; a fixed share
such as 20% is impossible for four members and no limit for 400. With 12 members, the delta's largest entries show this
fraction of the indices of a member with 40 times the others' contracts:

| Cap | 1 | 1.5 | 2 | 2.5 | 3 | 4 | 8 | none |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `step_ratio` 2 | 0.17 | 0.20 | 0.21 | 0.30 | 0.62 | 0.79 | 0.99 | 1.00 |
| `step_ratio` 1 | 0.19 | 0.56 | 0.68 | 0.76 | 0.91 | 0.98 | 1.00 | 1.00 |

The rise is where that member's entries begin to round to level 2, so the cap should not exceed `learning.step_ratio`.
Both default to 1.

**A wrong guess:** that a cap at the median suffices. An independent client enrolled two firms of 100,000 contracts and three of a
million. A light update had just over 5% of the entries, and in a round of two light firms and one heavy one, the delta minus the
reader's own update had a cosine of 0.96 with the heavy update.

| Option | Flaw |
| --- | --- |
| A threshold relative to the largest pending update | a heavy update that arrives after the first saves escapes it |
| 40% of the entries in place of 5% | a step that is too coarse for one round, as annealing causes, would idle until the deadline |
| **Count only members with half the cap, and lower the cap until every quorum has three that reach it** | chosen; the cap changes only below 12 members |

## Attribution

The manifest lists the weights, and a heavier member sends more and larger levels. A reader subtracts its own update and attributes
every level above 1 to the heaviest other member. The updates were built by `sparsify` from 400,000 independent heavy-tailed values
(a normal times a log-normal of deviation 0.7), with the plans of 3, 12 and 400 members, one seed.

| Other updates | Correct attributions | Cosine with that member's update | Its levels that no other overlaps |
| --- | --- | --- | --- |
| 1 of half the weight | 0.81 to 0.89 | 0.86 | 0.95 to 0.98 |
| **1 of three quarters** | 0.60 to 0.68 | 0.78 | 0.92 to 0.97 |
| 1 of equal weight | 0.45 to 0.47 | 0.71 | 0.91 to 0.96 |
| 5 of equal weight | 0.10 to 0.13 | 0.41 | 0.64 to 0.83 |
| 38 of equal weight | 0.01 | 0.16 | 0.17 to 0.34 |

So "not whose" was wrong at half the weight, and an update now counts from three quarters. Requiring the full weight was rejected: half of
the roster is below the median, and could not publish a round at its deadline. Members that differ in compute or data can be told apart
more easily than in this model.

A default that grows with the roster would keep promises 1 and 3, and was rejected too. It changes only rounds in which fewer than the
minimum arrive in ten minutes, which no member can cause, and it would stop a consortium of which few members have started.

## A quorum of nearly empty updates

If every first delta is far below the assumed step, the pending statistics correct it, but only after the round had idled for its whole deadline.
Closing as soon as a quorum is pending would let members that send nothing at once discard the others' updates. The round closes only when the
remaining members in contact could not reach the minimum either. Deltas of 1e-7 are now saved in round 2.

## Equal weights and a derived minimum

Four caps interacted: half of the reference weight, the reference weight's own cap by the quorum, screening's tenth, and a second cap
after screening. In a roster of 5 or 7, two limited members became the reference, and the second cap pulled every weight down to theirs.
With 5 of 12 members online, three of them below three quarters of the reference, every round closed empty. The caps already made most
weights equal, so the weights are now equal and the caps are gone. A limited member gets a tenth of the *others'* median.

| Option | Result |
| --- | --- |
| A new setting for the weighting | not built: stored runs and scripts name `weight_cap_ratio` |
| **A ratio up to 1 means equal weights** | chosen: both earlier defaults, 0.5 and 1, become equal weights without a migration |
| Limit every flagged member | not built: with fewer than the minimum at full weight no round saves, so no limit ever ends |

The rejection of a growing minimum above was wrong: the first rounds of a run and any outage of most members published sums of three.
[The table](../docs/architecture.md#what-a-version-reveals) shows that no small count hides the entries' values (0.96 exact at 3 updates, 0.88 at 5). What
falls is one member's share: 0.50, 0.34, 0.25. Four is the least count at which a guess of the sender is wrong more often than right. Five
would need seven members for a quorum of 60%, for 0.09 less. From 20 to 40 updates the share falls only from 0.05 to 0.03, and the exact entries of a
large roster from 0.16 to 0.11, so the minimum ends at 20. Half of the quorum lets a round publish with 30% of the members.

Rosters of 4 and 5 could run with a quorum raised to 4. That was rejected, because it breaks the 60% rule silently, and leaves no room to limit
one of 4 or two of 5. They wait, with the command that accepts 3. `run create` does not refuse, because members may be invited later.

## What equal weights cost

Nothing, in three pairs of runs: they learned more, also on the slowest members' own contracts when those members are the largest. The case is
`quick members=12 size-spread=40 step-seconds=1.875 duration-seconds=900`, with `weight_cap_ratio` 1 and 0. The initial test loss is 4.186.

| Speeds, seed, commit | Test loss: equal, by contracts | Slowest quarter's loss: equal, by contracts |
| --- | --- | --- |
| Independent of size, 1, `bdbe017` | 3.855, 3.891 | 3.788, 3.844 |
| `slow-large-members`, 1, `bdbe017` | 3.869, 3.906 | 3.823, 3.861 |
| `slow-large-members`, 2, `d198413` | 3.852, 3.896 | 3.829, 3.854 |

Equal weights also make a delta smaller, 0.74 instead of about 1.0 bits per parameter, so more rounds fit the time. The two effects were not separated.
Larger consortia, and runs long enough for small members to repeat their data, were not measured.

## Empty rounds that never end

After an empty round, a private member sends its residual again without training. Two cases then never saved a round. A member whose deltas are
a thousandth of the others' stays nearly empty, because the step follows the median. And each zero delta decayed the residual, until nothing was left.

| Option | Result |
| --- | --- |
| Train again after some empty rounds | not built: it spends budget in an outage, and noise grows only with the root of the round count |
| Always derive the step from the smallest needed update | not built: one member of three could shrink every round's bounds |
| No decay after any empty round | failed the fault tests' conservation check: it changed the decay of members that do train |
| **That step only after an empty round, and no decay for a resend** | chosen; both cases save the next round |

A stored run does not record whether its `minimum_updates` of 3 was chosen. The upgrade derives the minimum if the roster has six members, since a
higher minimum discloses less. A stored 1, 2 or higher value is kept.

Release 0.1.0 had neither setting, so its operators chose nothing. Its runs are recognized by their missing `privacy.delta`, also after an earlier upgrade has
stored a minimum of 1. They get equal weights and the derived minimum. That would halt a started run of up to three members, and the minimum cannot be lowered
afterwards, so a started run of fewer than six gets 3, or its member count if that is less.
