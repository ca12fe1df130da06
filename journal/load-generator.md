# The load generator

**Problem.** The reference workload has 400 members at 40M parameters. Real agents would need 400 residuals of 160 MB and
400 top-k selections per round, which would swamp the servers that are being measured. Yet the download, which is most of a
round, depends entirely on the statistics of the updates, so they cannot be arbitrary.

## Drawing an update

| Option | Cost per member at 40M | |
| --- | --- | --- |
| A dense vector through the agent's own selection | 160 MB and a pass over it | rejected without building |
| Walk a cumulative probability per coordinate | 40M steps | rejected without building |
| Rejection sampling against the largest probability | about 8 candidates per entry | rejected without building |
| **Sample a shared array in which each coordinate has slots in proportion to its probability** | one random gap per entry | chosen |

The array is built once per round from log-normal factors per tensor, row, column and coordinate, and holds the preferred
sign. In 0.1.0 the clipping and rounding were written again, in level space; the generator now uses the agent's
quantizer. A test passes every update through admission.

## Calibration

The real deltas are from distilgpt2 at rank 32 (2.36M parameters) on CUAD, from the vectorized simulation with unequal
members. Sizes are in bits per parameter, with the product's delta encoding.

| Source | 120 senders | 240 senders | Zero share, RMS of the sums at 240 |
| --- | --- | --- | --- |
| Real, round 8 | 2.23 | 2.62 | 0.41, 1.93 |
| Real, round 24 | 2.04 | 2.50 | 0.40, 1.54 |
| First guess: sign agreement 0.8, equal magnitudes | 2.44 | 3.17 | 0.38, 2.79 |
| Agreement 0.7, magnitude ~ size^-0.15 | 2.25 | 2.88 | 0.40, 2.16 |
| Agreement 0.7, size^-0.25 | 2.15 | 2.80 | 0.40, 2.01 |
| Agreement 0.6, size^-0.25 | 2.09 | 2.67 | 0.42, 1.78 |
| **Agreement 0.7, size^-0.35** | 2.09 | 2.68 | 0.41, 1.81 |
| Agreement 0.6, size^-0.35 | 2.02 | 2.54 | 0.43, 1.60 |

**A wrong guess** was that correlation between members explains the size. Lowering the sign agreement from 0.8 to 0.6 only
took the RMS at 120 senders from 1.79 to 1.61, against a real 1.18 to 1.55: even independent members gave too much. The
heaviest members' levels dominate the variance, so their magnitudes had to be lower. The exponent is a fit to the sums, not
a measurement of members. The chosen row is slightly above both real figures at 240 senders, so the download is not
flattered. The calibration shrank the benchmark's download by 15% without a change to the product; figures from before it
are not comparable with later ones. Real deltas at 40M parameters were not available.

With 90% of the entries in two layers the delta is a third of the size, so one workload cannot serve both the download and
the shard balance. Every fourth round is concentrated; the median download and the worst imbalance then each come from the
right kind of round.

The agent's quantizer later moved the chosen row to a zero share of 0.44 and an order-0 entropy of 2.59 bits. With size^-0.3 and a
coordinate spread of 0.1 in place of 0.3, they are 0.42 and 2.68.

## Composed updates

**Problem.** Drawing and encoding an update of 40M parameters took 0.26 CPU seconds. 2,400 of them every 10 s need 62 cores, and so do 240 of 400M parameters, before
the checker decodes each again. The roofline is what a real member's network stack does anyway: 3.8 GB hashed, encrypted and sent, about 1 core.

| Option | |
| --- | --- |
| A faster sampler | Even 10 ns per entry, a seventeenth of today's, is 7 cores; not built |
| Reuse whole updates | Their sums have a tiny entropy, and screening sees repetitions; not built |
| A pool of segments for each partition | Its cost grows with the adapter; not built |
| **One pool for all partitions** | Chosen. A segment has only local indices, so it is valid in every partition, and an update is a copy |

Each segment is the agent's update of an adapter as long as one partition. Partitions take their stripes evenly, so that adapter's hot layers land
on the real ones. The coordinates past the shortest partition's length, under 2%, get no entry; smaller adapters, which are still drawn directly, cover them.

Segments that shared preferred signs would give all partitions the same mean pattern, which the delta's predictor could exploit. They are therefore independent, and
agreement comes from collisions: two members draw the same of K segments with probability 1/K, so K is the inverse of the model's cosine, about 240. Each round and
partition gives each segment a random sign, which makes the partitions' sums uncorrelated. The sums have the model's variance at every member count.

The checker adds each distinct segment once, times its count, from the entries before their encoding. That is cheap enough to keep comparing every weight, so no
checksum replaces the comparison. An update depends only on the seed, the plan, the round and the member, so a generator on another machine draws it again in place of downloading it.
Sharing the verification of downloads was not built: hashing 9 GB takes 0.6 cores.

**Hot layers.** With a map, an update has 29% of the admitted coordinates. Two layers have 6%, so preferring them for 92% of the draws left a quarter of an update. They are now drawn at most
once per coordinate, which makes them 2.5 times as dense as the others in an update of full size. **A wrong guess** was that ordinary rounds were full: at the median magnitude the quantizer drops a fifth of the entries.

## Measuring

- Generation and checking take longer than the round on loopback. Lockstep keeps both outside the timed phase. It cannot
  show round length or inclusion, so a second mode lets members run on their own.
- The first version of that mode read a fresh view before each upload. Members then waited in that read during an outage,
  no upload was pending, and the pause metric read 0.1 s through a 3 s loss of the majority. Members now count the hold from
  the arrival of their last view, as the agent does.
- A fault first ended as soon as one round was published. With a paused follower the other two replicas reach the quorum, so
  the fault was healed before the stuck third of the members had failed over. It now lasts until their uploads are answered.
- The pause after a fault that blocks all rounds was charged to the next fault (4.9 s for a wrong aggregator, against 0.2 s
  alone), because clients' timeouts outlast the fault. The schedule now waits for a round in between.
- Hostile members that were saved every 33 s made rounds of 400 members take 2.3 s instead of 0.4 to 1.1 s: the advisory hold
  waits for a member after 1, 2, 4 … misses. Reading the hold's code for that reason showed that members could abuse it; see
  [submission-order.md](submission-order.md).
- Screening suspends the agents, whose simulated trainers produce noise. Turning it off would have left it out of every fault
  run, so the generator reinstates them, which also changes the roster during faults.
