# Long runs

## The soak

`make soak` had 9 members in three shifts of 100 rounds, three of them agents, and an adapter of 10,000 parameters. Each of three passes injected all 69 faults, with 8,000 healthy rounds between them, so that no restart hid a leak.
Nothing reinstated a member. It took 69 minutes on two to four cores of an overloaded host, with the code from before this entry's changes to the timeouts.

| Up to version | 1,291 | 3,333 | 5,340 | 6,917 | 9,042 | 12,142 | 14,849 | 16,279 | 17,682 | 20,034 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Most cores | 2 | 2 | 2 | 2 | 4 | 4 | 4 | 2 | 2 | 4 |
| Largest server, MB | 87 | 91 | 92 | 89 | 117 | 119 | 117 | 91 | 91 | 118 |
| Its disk, MB | 8.9 | 11.8 | 14.1 | 16.5 | 20.4 | 24.6 | 27.4 | 29.3 | 32.0 | 35.1 |
| Largest agent, MB | 36 | 34 | 35 | 37 | 43 | 45 | 43 | 38 | 36 | 44 |
| Its disk, MB | 1.5 | 2.6 | 2.5 | 2.5 | 2.5 | 2.5 | 2.5 | 2.6 | 2.5 | 2.6 |
| Median round, s | 0.24 | 0.19 | 0.20 | 0.24 | 0.17 | 0.12 | 0.14 | 0.28 | 0.28 | 0.13 |

Memory follows the number of cores and not the rounds; the round time follows the cores and the host's load. A server's disk grows by 1.4 kB a round, as manifests and the audit log may.
The longest pause was 7.5 s after a power loss, and 5.0 s after the loss of one server. One simulated member missed 28 rounds in a row without violating the checker's rule for live members; the cause was not determined.

**The checker reported 33 violations, all false.** Each was the second round after a change of shift, which closes empty when too few of its roster remain. The checker now accepts that.
With that and the new timeouts, 6,000 rounds with one pass over the faults had no violation on three cores: 102 to 107 MB in a server after the first tenth, and rounds of 0.11 to 0.13 s.

### Its repetition

The same command at `2447142d`, with the new timeouts: 20,000 rounds and 207 faults in 75 minutes, without a violation. The machine had a load of 100 to 600 on 32 cores, and the first processes started with 30 threads.

| Up to version | 3,323 | 5,587 | 7,317 | 9,130 | 10,895 | 13,505 | 14,503 | 15,595 | 18,402 | 20,021 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Largest server, MB | 210 | 249 | 204 | 237 | 252 | 261 | 263 | 267 | 260 | 226 |
| Its disk, MB | 12.3 | 14.5 | 17.5 | 19.5 | 22.5 | 25.8 | 27.0 | 28.6 | 33.6 | 34.6 |
| Largest agent, MB | 53 | 53 | 49 | 51 | 49 | 52 | 51 | 58 | 53 | 51 |
| Median round, s | 0.11 | 0.18 | 0.26 | 0.24 | 0.16 | 0.16 | 0.39 | 0.36 | 0.13 | 0.26 |

The two slow tenths are those of the highest load.

**A member missed 66 rounds in a row,** which is 5 s, while its coordinator was cut off from its peers. The same fault paused the rounds for 5.0 s. That coordinator keeps an upload, with heartbeats, until its
copies time out, and a member left it only for its views. The earlier streak of 28 rounds is probably the same 5 s at that run's pace. An upload now
[follows the member](slow-servers.md#the-timeline-of-the-long-round) to its new coordinator, and the two faults paused the rounds for 1.2 and 0.2 s.

With that change, a third run had no violation in 20,000 rounds and 207 faults, which took 48 minutes on 14 shared cores. After the first tenth, the largest server had 194 to 256 MB without a trend, its disk grew to 34 MB,
and the largest agent had 49 to 55 MB. The tenths' median rounds were 0.08 to 0.22 s, and 0.32 s in the last. The longest streak was 14 rounds, during the faults. A paused leader once cost 5.0 s, with an election
after 4 s: the two preceding faults of links had [lengthened the timeout](overload.md#the-election-timeout).

An attempt before it reported false violations of conservation. An agent can now accept two deltas while one update is unresolved, and the checker expected a decay with the second.

## Release 0.5.0

Both runs used the command in `docs/guarantees.md` at `d57483a`, on 8 and 6 AMD EPYC cores, beside other jobs on the other cores.
Later commits changed only `member check`, `cluster renew` and Python code.

| `FLAGS` | `--rounds 1000 --faults --fault-count 300 --seed 2027` | `--rounds 1000 --seed 14` |
| --- | --- | --- |
| Violations | 0 | 0 |
| Rounds; faults | 1,079; 301 | 1,000; none |
| Merged updates; refusals; residual checks | 258,956; 16,299; 2,373 | 240,000; 15,086; 1,541 |
| Longest pause after the loss of one server; after any fault | 2.5 s; 6.4 s | |
| Most consecutive rounds that a member missed | 5 | 3 |
| Largest server's memory in the first and last tenth | 133 and 137 MiB | 100 and 108 MiB |
| Largest data directory in the first and last tenth | 24 and 55 MiB | 22 and 48 MiB |

**What the fixes cost at the reference size.** `bench --server-cores 4 --links 5-50 --step-seconds 1 --rounds 5` ran alternately on an idle machine with 32 cores.
The members are simulated, so this does not measure the agent or the trainer.

| | 0.4.0 (`62ecff2`) | `d57483a` |
| --- | --- | --- |
| Seconds between versions | 14.11, 14.15, 14.21 | 14.38, 14.21, 14.33 |
| Servers' CPU seconds per update | 0.071, 0.058, 0.062 | 0.059, 0.063, 0.060 |
| Largest server's memory, MiB | 794, 801, 852 | 796, 839, 824 |

## Earlier commits of 0.5.0

Each run used the command in `docs/guarantees.md` on 8 or 9 AMD EPYC cores, beside other jobs on the other cores.

| `FLAGS` | `--rounds 1000 --faults --fault-count 300 --seed 2027` | `--coordinators 5 --rounds 300 --faults --fault-count 150 --seed 2027` | `--rounds 1000 --seed 14` |
| --- | --- | --- | --- |
| Commit | `9c137ec` | `9c137ec` | `e3526b0` |
| Violations | 0 | 0 | 0 |
| Rounds; faults | 1,000; 320 | 507; 151 | 1,000; none |
| Merged updates; refusals; residual checks | 239,731; 14,465; 2,284 | 121,379; 7,339; 1,064 | 240,000; 12,537; 1,524 |
| Longest pause after the loss of one server; after any fault | 2.4 s; 6.3 s | 2.4 s; 6.4 s | |
| Most consecutive rounds that a member missed | 6 | 9 | 3 |
| Largest server's memory in the first and last tenth | 138 and 132 MiB | 116 and 113 MiB | 121 and 109 MiB |
| Largest data directory in the first and last tenth | 26 and 59 MiB | 27 and 51 MiB | 23 and 48 MiB |

`export`, `evidence` and `verify` succeeded during both fault runs, at about version 335. An earlier fault run at `3c34563` had 340 faults and no violation.

**What the fixes cost at the reference size.** `bench --server-cores 4 --links 5-50 --step-seconds 1 --rounds 5` ran alternately on an idle machine with 32 cores.
Every range overlaps that of 0.4.0. The members are simulated, so this does not measure the agent or the trainer.

| | 0.4.0 (`62ecff2`) | `6ae36bd` |
| --- | --- | --- |
| Seconds between versions | 14.11, 14.37, 14.33 | 14.27, 14.29, 14.27 |
| Servers' CPU seconds per update | 0.074, 0.067, 0.064 | 0.069, 0.067, 0.064 |
| Largest server's memory, MB | 844, 886, 850 | 871, 845, 852 |

## Release 0.2.0

These runs of 0.2.0 used the command in `docs/guarantees.md`, and shared 8 AMD EPYC cores with each other and with other jobs.

| `FLAGS` | `--faults --fault-count 135 --seed 2027` | `--rounds 1000 --seed 14` |
| --- | --- | --- |
| Violations | 0 | 0 |
| Rounds; faults | 259; 136, of 57 kinds and roles | 1,000; none |
| Merged updates; refusals; residual checks | 62,160; 13,281; 782 | 240,000; 60,795; 3,003 |
| Longest pause after the loss of one server; after any fault | 1.9 s; 5.6 s | |
| Largest server's memory in the first and last tenth | 103 and 102 MiB | 78 and 84 MiB |
| Largest data directory in the first and last tenth | 12 and 33 MiB | 19 and 52 MiB |

The disk grew by about 38 kB per round. In 150 rounds of 0.3.0 on 2 cores, where a round took about ten cycles, no honest member missed more than 5 in a row.

**A false violation.** The first fault run reported two conservation violations after an agent's disk was rolled back. Each copy
followed a saved update, and the lost history had only late deltas. The checker adopted the copy's residual, but not that the
next delta decays it. With only that fault, 61 injections gave 2 violations before the fix and none after it. The run was then repeated, shorter.

**Missed rounds rose from 3 and 2 to 16 and 18.** The probable cause: reservations now expire after 110% of a cycle that the
settings imply, here about 0.07 s, while the overloaded machine needed over 1 s per round. Release 0.1.0 followed the members'
reported cycle times instead. Which members missed the rounds was not determined.

## The same runs on release 0.1.0

Both runs have 400 members: 393 simulated, 3 agent processes and 4 hostile. They ran on a 32-core AMD EPYC virtual machine
that other jobs overloaded for much of the time, with the disks in memory.

```sh
sparsemerge bench --members 400 --parameters 50000 --compression 100 --training-seconds 0.05 --deadline-seconds 5 \
  --hostile 4 --agents 3 --work-directory /dev/shm --json FLAGS
```

| `FLAGS` | `--rounds 1000 --faults --fault-count 300 --seed 2027` | `--rounds 1000 --seed 14` |
| --- | --- | --- |
| Violations | 0 | 0 |
| Rounds | 1,140 | 1,000 |
| Faults | 301, of 57 kinds and roles | none, so no restart hides a leak |
| Merged updates, refusals, residual checks | 272,393; 11,916; 3,393 | 240,000; 10,451; 3,003 |
| Longest pause after the loss of one server | 2.0 s | |
| Longest pause after any fault | 6.0 s | |
| Most consecutive rounds that a member missed | 3 | 2 |
| Largest server's memory in each tenth, MiB | 105, 102, 106, 110, 107, 112, 118, 114, 128, 118 | 66, 74, 69, 70, 77, 73, 76, 77, 74, 75 |
| Largest data directory in each tenth, MiB | 29, 59, 35, 69, 45, 51, 57, 53, 63, 63 | 18, 19, 20, 22, 26, 30, 34, 38, 47, 48 |

Without faults, memory is flat; with them it drifts up by about a tenth. The disk grows by about 33 kB per round, most of it the manifest, which is kept.

## The commands with 400 members

These are too long for the test suite. After `make build-faults`, neither should report a violation. They were last run on 0.5.0.

```sh
sparsemerge bench --members 400 --parameters 50000 --training-seconds 0.05 --deadline-seconds 5 \
  --hostile 4 --agents 3 --work-directory /dev/shm --json FLAGS
```

| `FLAGS` | Checks |
| --- | --- |
| `--rounds 1000 --faults --fault-count 300 --seed 2027` | The guarantees under every [fault](../docs/load-generator.md#faults) |
| `--rounds 1000 --seed 14` | That the memory in the report's `usage` stays flat |
