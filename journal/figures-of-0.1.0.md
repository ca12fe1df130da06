# Figures of 0.1.0

The manual states only figures of the current code. These were measured on release 0.1.0 (`5e530a3`), whose codec had assembly
([codec-in-go.md](codec-in-go.md)), and whose runs had no coordinate map and no reserved slots. The commands are that release's; the
same workload now needs `--coordinate-map=false --compression 300 --scheduled-percent 0`.

The reference workload had 400 members, 40M parameters, uploads 300 times smaller than float32, links of 5 to 50 Mbit/s, and
3 coordinators and 4 aggregators of 4 cores each. Unless stated, all shared one idle virtual machine with 32 AMD EPYC (Zen 5) vCPUs.

## Time to dense training's loss

| Arm | Rounds to dense averaging's final loss | Round length | Time |
| --- | --- | --- | --- |
| Dense float32 averaging | 40 | 572 s, calculated: 60 s of training, and 160 MB each way at 5 Mbit/s | 6.4 h |
| sparsemerge | 32.7 | 83.5 s, measured | 0.76 h, **8.4 times sooner** (goal: 4) |

The round counts come from real training of a 2.36M-parameter adapter;
no 40M-parameter adapter was trained, so the product is an estimate. The round length is the longest of
`sparsemerge bench --rounds 7 --links 5-50 --training-seconds 60` (one run, unpinned, busy machine). Its limit is 82.6 s
of training and transfer. The median round took 49 s, and no member missed more than two in a row.

## The reference workload

`sparsemerge bench --server-cores 4 --links 5-50 --json`, with seeds 1, 2 and 3:

| Key | Three runs | Goal | |
| --- | --- | --- | --- |
| `upload_bytes_max` | 533,333 | 533,333 | met |
| `download_bytes_median` (MB) | 11.1, 11.6, 11.7 | 15 | met |
| `turnaround_p99_seconds` | 18.2, 18.2, 18.1 | 30, and near the slowest link's 20.7 to 21.1 s for the largest delta | met |
| `ack_p99_seconds` | 0.49, 0.46, 0.43 | 0.3 | missed |
| `publish_median_seconds` | 0.36, 0.33, 0.36 | 0.3 | missed |
| `server_cpu_seconds_per_update` | 0.039, 0.027, 0.027 | 0.04 | met |
| `server_peak_rss_bytes` (MB) | 697, 669, 673 | 1,074 | met |
| `shard_imbalance` | 1.01, 1.03, 1.02 | 1.1 | met |
| `failover_max_seconds`, from `--faults --rounds 12` without `--links` (one run, 9 faults) | 1.5 | 3 | met |

Both misses come from 400 uploads arriving at one instant. Each coordinator then has about 1.1 CPU seconds of work,
or 0.28 s on 4 cores: 0.5 s to validate its third of the uploads, and the rest for TLS, SHA-256 and one file per blob.
The three replicas also write at least 384 MB to one disk. The leader's merge starts while that queue drains, so it
takes 0.27 s instead of 0.1 s. When members finish at different times, as in the round above, the figures are 0.23 s
and 0.25 s. That run spent 0.069 CPU seconds per update, because idle time counts.

### Against the first working commit

`sparsemerge bench --json`, without link shaping or pinning, alternately with commit `187cdb6`:

| Key | `187cdb6` | 0.1.0 |
| --- | --- | --- |
| `turnaround_p99_seconds` | 3.07, 2.39, 2.48 | 1.21, 1.15, 1.16 |
| `ack_p99_seconds` | 0.39, 0.50, 0.56 | 0.31, 0.32, 0.27 |
| `publish_median_seconds` | 1.49, 1.34, 1.29 | 0.28, 0.26, 0.30 |
| `server_cpu_seconds_per_update` | 0.063, 0.047, 0.045 | 0.034, 0.030, 0.032 |
| `server_peak_rss_bytes` (MB) | 939, 949, 956 | 912, 886, 903 |
| `download_bytes_median` (MB) | 16.8, 16.9, 17.0 | 12.8, 12.6, 12.8 |

About 15 of the 24 percentage points in the last row come from calibrating the generator to real training, not from the
codec, and the smaller download also accounts for part of the gain in turnaround and CPU time.

## Separate machines

Seven virtual machines of 4 cores and one of 8 for the generator, with `bench --cluster DIRECTORY --links 5-50`. Their
traffic passes through user-space tunnels that use the same cores. One run each:

| Placement | Turnaround p99 | Slowest link's transfer | Acknowledgement p99 | Publication | CPU s per update |
| --- | --- | --- | --- | --- | --- |
| One site, 3 ms round trips | 21.5 s | 19.9 s | 0.94 s | 0.54 s | 0.056 |
| Three sites, 40 ms between them and to the members | 24.7 s | 21.0 s | 1.72 s | 1.32 s | 0.050 |
| One site, 40 ms to the members, on another set of machines | 35.2 s | 21.8 s | 5.65 s | 1.02 s | 0.069 |
| The same, with one follower's disk at 10 MiB/s and 100 operations/s | 38.2 s | 21.8 s | 9.01 s | 0.72 s | 0.076 |

The last two rows miss the turnaround goal. Their median download took 14 to 16 s instead of 5 to 6 s, which suggests that
the one generator machine's tunnel was the limit, but the cause was not isolated. Their slow replies were `stale` ones;
`saved` receipts had a p99 of 1.5 s and 1.0 s.

## Other sizes and conditions

One run each, without pinning.

| Flags | Result |
| --- | --- |
| `--members 20 --compression 100` | turnaround 0.38 s, acknowledgement p99 0.10 s, publication 0.12 s, 848 MB |
| `--members 10000 --rounds 1` | 6,000 updates saved after 6.4 s and published 1.5 s later; all 10,000 answered with a p99 of 6.7 s; 1.35 GB |
| `--parameters 400000000 --links 50-500 --rounds 1` | turnaround 26.8 s against 21.2 s of transfer; acknowledgement p99 3.0 s; publication 4.7 s; 0.45 CPU s per update; 5.8 GB |
| `--links 5-50` with all traffic capped at 2.5 Gbit/s (`tc tbf`; busy machine) | the members could take 11 Gbit/s; the slowest download takes 24.0 s instead of 20, so slow links are not starved |

At ten times the parameters, memory grows 6.4 times and the acknowledgement 10 times. Publication (17 times) and CPU time
(14 times) miss the goal of ten. The cause is not isolated. The run has only a first round, which touches every
buffer for the first time, and the merge alone scales about linearly.

| From starting a replica until it is ready (three runs, busy machine) | 40M parameters, 461 MiB stored | 400M, 1,758 MiB |
| --- | --- | --- |
| After SIGKILL | 0.12 to 0.18 s | 0.16 to 0.30 s |
| With an empty disk | 1.1 to 1.2 s | 3.9 to 6.7 s |

## Faults on separate machines

Release 0.1.0 ran on three coordinators and four aggregators with 4 AMD EPYC cores each, with 400 members and 40M parameters:

```sh
sparsemerge bench --cluster cluster --links 20-50 --training-seconds 4 --deadline-seconds 40 --agents 2 --hostile 4 \
  --probe --duration 450s --seed 1504777 --json
```

Under 16 power losses (9 of all coordinators), 10 partitions, 9 pauses, 2 clock steps, an empty and an old disk, its 15 rounds had
no violation, and the longest pause was 4.5 s. [release-check.md](release-check.md#separate-machines) lists the faults.

## Replicating blobs

    go test ./internal/replica -run '^$' -bench Submit -benchtime 3x

Three replicas share one process, 32 AMD EPYC cores and one ext4 disk. The roofline is the time to write and fsync the same
bytes as one file per replica; the difference is mostly each blob's own fsync. Each cell is the range of three runs.

| Blobs submitted at once | Median | p99 | Roofline |
| --- | --- | --- | --- |
| 400 of 500 kB | 292 to 315 ms | 381 to 430 ms | 186 to 304 ms |
| 400 of 5 kB | 202 to 204 ms | 242 to 272 ms | 7 to 8 ms |
| 1 of 500 kB | 5 to 10 ms | 7 to 12 ms | 2 ms |
| 1 of 15 MB | 46 to 49 ms | 49 to 60 ms | 24 to 27 ms |

## Learning

Every figure comes from real agents training through 3 coordinators and 4 aggregators
(simulator), on 8-core AMD EPYC machines in bfloat16. Unless a row says otherwise: distilgpt2 at rank 32,
CUAD split by contract type, member sizes spanning 40x, 40 rounds of 2 to 8 steps of 64 tokens, a 60% quorum and default
settings. A ratio is the improvement of the test loss (from 4.015) over that of tuned dense averaging with all honest members
and the same seed. Parentheses hold the range over seeds.

| Case | Seeds | Ratio | Goal | Upload | Download, bits per parameter |
| --- | --- | --- | --- | --- | --- |
| 200 members | 3 | **1.024** (1.009 to 1.037) | 1.00 | 300x | 2.12 |
| - the slowest quarter, on their own contracts | 3 | 1.016 (1.000 to 1.027) | 0.95 | | |
| - the smallest quarter, on their own contracts | 3 | 1.027 (1.015 to 1.043) | | | |
| - against DiLoCo | 3 | 0.948 (0.943 to 0.956) | 1.00, missed | | |
| - `compression = 1000` | 3 | 0.937 (0.923 to 0.950) | 0.98, missed | 1,000x | 0.97 |
| - `step_ratio` 1; 3 | 1 | 1.014; 0.985 | | 300x | 2.88; 1.81 |
| - 3 times the gain; 3 times the learning rate | 1 | 1.009; 0.919 | no divergence | 300x | |
| 400 members on 3 machines | 1 | 1.028 | 1.00 | 300x | 2.68 |
| 20 members | 3 | 0.997 (0.987 to 1.010) | 0.97 | 100x | 1.47 |
| - `decay = 1`; no error feedback (`decay = 0`) | 1 | 0.945; 0.877 | | 100x | |
| - 3 times the gain; the same without the delta bound | 1 | 0.962; diverges | | 100x | |
| SmolLM2-135M-Instruct at rank 8, 20 members, never tuned on | 3 | 0.937 (0.896 to 0.961) | | 100x | 1.49 |
| Clause classification with distilbert, 50 members | 3 | 0.941 (0.937 to 0.946) | | 100x | 2.08 |

At 200 and 400 members each member was saved in at least half of the rounds, and in no run did an honest member miss more
than two in a row. Links are not simulated here; the load generator measures inclusion on slow links.

Limits of this evidence:

- Local batches are tiny, to make repeated runs affordable. With hundreds of local steps the best learning rate may be lower.
- The defaults were tuned on distilgpt2 and CUAD. On the two other models they stay 6% short of a baseline tuned for each,
  and on SmolLM2 the slowest quarter (5 members) reaches only 0.82 (0.62 to 0.95).
- The sweeps that chose the defaults used another random split of CUAD, whose validation contracts overlap the test split.
  The baselines' final settings were chosen on the validation split alone.
- The lower learning rate for a new head was chosen on the classification task. Without it that run learns only the class
  frequencies, and twice the default gain gives 0.60. The delta bound does not catch this: if the members' loss stalls
  early, lower `learning_rate`.

### Hostile members

20 of 200 members attack inside the bounds. Suspensions shrink the roster, so uploads become 273x to 300x.

| `--attack` | Seeds | Ratio (goal 0.95) | Attackers suspended |
| --- | --- | --- | --- |
| `flip` | 2 | 1.019 (1.015 to 1.023) | 19, 19 |
| `flip --attack-start-round 21` | 2 | 1.000 (0.996 to 1.004) | 20, 19 |
| `noise` | 2 | 0.980 (0.976 to 0.985) | 0, 0 |
| `spike`; `wide-spike` | 1 | 1.022; 1.020 | 20; 20 |
| `empty` | 1 | 1.020 | 20 |
| `inflate` (false statistics) | 2 | 1.007 (1.001 to 1.014) | 13, 9 |
| `deflate` (false statistics) | 1 | 1.020 | 20 |

No honest member was suspended in any language-modeling run, and 1 of 150 in the three classification runs. Seed 0 of the last five
rows was measured with a narrower tolerance for opposition than the release's, which can change only the result of `inflate`.

`research/results/cluster.jsonl` of `5e530a3` holds the options and results of these runs.

## Real trainers, against 0.2.0

Five members of 2 vCPUs, one for each link and processor share, trained the model of the [full-size run](../docs/full-size-run.md) for 4 rounds with default settings
and 500 sections each. The releases ran alternately on the same machines, with all servers on one of 2 vCPUs.

| Three runs each | 0.1.0 (`5e530a3`) | `ce8bdaa` |
| --- | --- | --- |
| From `run create` to version 4 | 487, 485, 476 s | 349, 347, 344 s |
| Held-out loss, from 2.653 | 2.480, 2.475, 2.483 | 2.452, 2.452, 2.448 |
