# Pipelined rounds

**Problem.** A link idled while its member trained, and the member idled during the transfers. 400 real trainers trained for 0.71 of
the time, and versions came every 73 s. A round as long as its transfers lasts about 14 s at the reference, and one step takes a CPU
member 4 to 15 s. The earlier `overlap` could not serve that: the trainer waited for the agent's commit, an update needed a delta
at the right moment, and a round whose number had been guessed wrongly was discarded with its steps.

## The schedule

Three things that one task used to tie together are now independent: the start point, the delta and the update.

| Choice | Alternative | Reason |
| --- | --- | --- |
| Upload as soon as the delta is accepted | Wait for the latest possible moment | No further step would get in, and 400 uploads would end at one instant |
| Without a delta, take the update from the residual | Skip the round | With steps as long as rounds, inclusion would depend on their phase |
| Do so only with an unsent delta or a reserved slot | Always | A run could use up its rounds while nobody finishes a step |
| Upload beside the download, at most one version behind | In turn | On the slowest link the two fill the round, so any delay would cost the reservation |
| Postpone the decay while an update is unresolved | Decay what remains | The stored vector contains the update, and its return must stay exact |
| One move per version | Another after each submission | It doubles the transfers between agent and trainer. The member's own delta has factor 1 until the next version, as in a longer round |

The alternatives were rejected by reasoning, and not built.

`sparsemerge bench --links 5-50 --step-seconds 1`, 400 members and 40M parameters, with generator and servers on one overloaded machine:

| Rounds | Time between versions | Median training share of a simulated member |
| --- | --- | --- |
| Pipelined, two runs of 8 rounds | 15.0 s, 14.1 s | 1.00. The first run reported 0.97, because it counted the generator's own delays as pauses |
| `--blocking`, one run of 5 rounds | 26.9 s | 0.86, and 0.56 on the slowest link |

Three real trainers of SmolLM2-360M with 36M parameters, each with one thread and a 5 Mbit/s link, on that machine; one run each:

| Share of the time in steps, whole run; from round 10 | Rounds of 7 s, the default for three members | `training_seconds = 15` |
| --- | --- | --- |
| `sparsemerge-train` | 0.89; 0.92 | 0.93; 0.96 |
| `Trainer` | 0.90; 0.93 | 0.92; 0.95 |
| Plain loop, without evaluation | 0.93; 0.94 | 0.96; 0.97 |

## The cost of a round at 40M parameters

**Roofline.** One copy of the vector takes 0.011 s on two threads. Moving to a start point needs about two such passes and a submission
three, so 0.06 s; they take 0.03 and 0.14 s, because each PyTorch operation is a pass of its own. The agent must add a delta, select,
apply and hash a version, and send a start point, about 0.5 s of CPU by the [earlier figures](agent-performance.md); it takes 1.2 s with the
log's compression. The disk must keep the update (1.6 MB) and whatever makes a delta durable.

**Disk.** Four dense files a round would be 640 MB. That was a wrong guess: 0.3.0 wrote 162 MB, because on ext4 the three files without
fsync are deleted before their writeback. That is still 0.9 TB a day.

| Way to make a delta durable | MB per round | Flaw |
| --- | --- | --- |
| Rewrite the residual | 160 | |
| Accept only the admitted partitions, by calculation | 40 | Depends on the partition period, and changes when gain and decay apply |
| The agent rounds the delta to 8 bits, by calculation | 40 | An accepted delta would no longer be conserved |
| **The trainer submits int8 levels of half the root mean square, and the agent logs them with Huffman codes** | about 16, and 5 for checkpoints | 2% of a change's squared norm stays in the trainer until the next round |

With the version as a checkpoint plus its downloaded deltas, one member wrote 23 to 31 MB a round. The price is memory: both vectors
stay resident, so the peak rose from 0.3 to 0.7 GB. A trainer that uses files gets the former behaviour.

| Change, each alone | Before | After |
| --- | --- | --- |
| Collect garbage before allocating a vector | peak 1,130 MB | 650 MB |
| Return memory to the system after a minute instead of a second (two runs each) | agent 1.9 s of CPU a round | 1.2 s, peak 730 MB |
| `http.client` instead of `httpx`, to read a vector straight into its array | background 0.45 s of CPU | 0.45 to 0.52 s: no gain. Kept, because the read releases the interpreter lock; that effect was not measured |

## Evaluation

Intervals are powers of two, so that members of different speeds share versions. A first rule also forced four evaluations while the
version number doubles. That cost emulated CPU members about a tenth of their time for 30 rounds; only the first 8 versions keep an exception.

## Emulating the `scale` workload

A member whose whole CPU share is limited runs 30 to 300 times slower, and its link 100 times. Fixed costs grow by the same factors.

- Python's work around the steps is about 27 ms a round, which becomes 1 to 3 s. Emulated trainers therefore train for only 0.7 to 0.9 of the time.
- Expanding the map and checking the gradients made round 1 last 90 s. The limit now begins with the first step.
- Handshakes and views do not grow with the adapter, so only messages above 4 kB were scaled. That passed with 12 members, but
  the manifest of 400 has 26 kB, which then took 4 s. After 15 rounds, 87 members were late. Downloads are now scaled only above 30 kB.
- One TLS record took 2.6 s, above the stall timeout, so each download was restarted: 75 kB a round for a delta of 53 kB. I first blamed the
  handshakes. With `extra_stall_seconds` there were no stalls.
- A loss that rose from version 6 looked like an overshoot from staleness. The ten members of that trial all had one type of contract, and their own loss kept falling.
- With 400 members, 18 stayed 1.7 rounds behind for most of the run. Each became eligible at the end of a download, late in the round, so its
  upload missed the reservation and used up the link's slack. The agent now also takes an update from the residual while it is two versions behind.
  A test covers that; the run was not repeated.
