# Accepted learning settings made every round empty

**Found by** an independent model that tested rounds with hostile members.

**How it showed.** `norm_bound_ratio=0.25`, `step_ratio=30`, or `density=1` with `partition_period=16` left all rounds after the first empty.

**Cause.** Each ratio had a range of its own, but the median member's entry count depends on them together. `minimum_entries` also ignored that a
round may admit fewer indices than `entry_limit`.

**Fix.** `step_ratio` is refused above a limit that derives from both bound ratios, and `minimum_entries` follows the admitted indices. A stored run
with such a setting saves through [the refinement](bug-plans-that-cannot-save.md).

**Cost.** A `step_ratio` above 8 is refused, although some such runs saved a part of their rounds.

**Test.** `TestEveryAcceptedSettingSavesEachRoundOfSimilarMembers`.
