# Comparison with Flower

The figures of sparsemerge here are of 0.1.0; [Performance](../docs/performance.md#beside-flower) has the current one.

## Problem

The target of 50 times less server CPU than Flower rested on one measurement of Flower 1.29 on a busy machine. This entry
measures Flower 1.42.0 and commit `6782722` alternately, on the same adapter and machine.

## Method

`benchmarks/flower/` runs stock FedAvg on the 449 float32 tensors (40,000,000 parameters) of `sparsemerge bench`. A member
adds a constant to what it received and replies. The constants differ, because Flower deduplicates equal arrays. Each round
must have a reply from every member, and a sample of one tensor must equal the expected average.

```sh
python3 -m venv /tmp/flower && /tmp/flower/bin/pip install flwr==1.42.0 psutil
flower="unshare --map-root-user --net /tmp/flower/bin/python benchmarks/flower/run_benchmark.py"
$flower --members 8 --rounds 1                        # SuperLink and SuperNodes; also with 16
$flower --members 16 --rounds 1 --flat                # the same, with the adapter as one array
$flower --members 32 --rounds 3 --runtime deprecated  # start_server and start_client
sparsemerge bench --members 8 --parameters 40000000 --rounds 3 --json   # also with 16, 32 and 400
```

Flower runs in a network namespace that has only loopback, without telemetry, update checks or dependency installation.
Its start-up is not timed. CPU and memory cover every server process: SuperLink, SuperExec and ServerApp for Flower, three
coordinators and four aggregators for sparsemerge. Memory is each process's peak resident size. Flower's bytes are TCP
payload on the members' connections; sparsemerge's are the largest signed update and the median delta, without HTTP and TLS.

The machine had 32 AMD EPYC vCPUs, 125 GiB and Python 3.11.7. To save time, three series ran concurrently on disjoint cores
(`taskset`): 8 members on 8 cores, 16 members on 8 cores and 32 members on 16 cores. They shared memory bandwidth and the
kernel. Within a series the two systems alternated on the same cores. The 400-member run had the machine to itself.

The work is not equal:

- Flower runs without TLS, signatures, disk writes or replicas. sparsemerge has all four.
- Flower merges every member's update. sparsemerge closes at its 60% quorum and answers the rest as stale, so the table also
  gives its CPU per merged update.
- Flower's members are real clients that serialize and hash 160 MB inside the round. sparsemerge's are simulated; its round
  time (publication to publication) includes generating updates and checking the version, but no agent's selection or commit.
- Flower's updates are dense and exact. This benchmark says nothing about what either system learns in a round.

## Results

Values are per run, in order. sparsemerge had no violation in any run.

| Members | System | Round (s) | CPU s per update | CPU s per merged update | Largest process (GB) | Sum of processes (GB) | Up, down per member and round (MB) |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 8 | Flower | 187, 179 | 23.8, 22.8 | same | 2.04, 2.04 | 3.66, 3.68 | 162.0, 160.6 |
| 8 | sparsemerge | 0.79, 0.87, 0.77 | 0.202, 0.214, 0.195 | 0.323, 0.343, 0.312 | 0.59, 0.61, 0.58 | 1.46, 1.48, 1.46 | 0.533, 1.4 to 1.5 |
| 16 | Flower | 354 | 22.8 | same | 3.24 | 6.20 | 162.1, 160.6 |
| 16 | Flower, one array | 50.7 | 3.19 | same | 3.81 | 7.05 | 160.1, 160.0 |
| 16 | sparsemerge | 0.91 | 0.113 | 0.180 | 0.60 | 1.50 | 0.533, 2.3 |
| 32 | Flower, deprecated | 69.8, 72.3 | 2.66, 2.67 | same | 31.2, 31.1 | same | 160.1, 160.1 |
| 32 | sparsemerge | 0.73, 0.76 | 0.076, 0.077 | 0.121, 0.123 | 0.77, 0.79 | 1.75, 1.83 | 0.533, 3.0 to 3.3 |
| 400 | sparsemerge | 2.51 | 0.031 | 0.051 | 0.95 | 2.41 | 0.533, 13.1 |

Round times are medians of three rounds, except on Flower's deployment runtime, where a run had one round. The six rounds of
the deprecated runtime took 69.3 to 77.8 s. The third Flower run at 8 and at 32 members was cut off by the time left for the
series (102 s and 35 s), so these rows have two runs instead of three. A later series with the same core layout, at commit
`43e985e`, added one run each: Flower took 194 s and 24.5 CPU s per update at 8 members, 57 s and 3.58 at 16 with one array,
and 90 s and 3.26 at 32; sparsemerge took 1.01 s and 0.125 at 16, and 0.78 s and 0.073 at 32.

At equal member counts the server CPU per update is about 110 times below the supported runtime's at 8 members and 200 times
at 16. It misses the factor of 50 against Flower's faster configurations: 28 times against one array at 16 members, and 35
times against the deprecated runtime at 32. sparsemerge's cost per round is mostly fixed at these sizes (1.6 CPU s at 8 members,
2.4 at 32), because every replica applies and hashes all 40M parameters. Its figure at 400 members is 87 times below Flower's best
at 32, but that compares different member counts.

## The largest member count

The largest counts that Flower completed here are 16 on the supported runtime and 32 on the deprecated one. Both are limits of
the time allowed, and no run failed inside Flower.

- The supported runtime takes 22 s of round time per member, about as much as its server CPU, so more cores would help
  little. By linear extrapolation a round exceeds FedAvg's default timeout of 3,600 s at about 160 members.
- The deprecated server peaked at about 1 GB per member over three rounds.
- Unfinished probes: 64 members did not complete a round in 240 s (110 s with one array), and 128 on the deprecated runtime
  did not in 100 s.

## Wrong guesses and bugs

- The first timeouts assumed the 3 CPU s per update of the earlier measurement, and five of six probes expired. That figure
  holds only for the deprecated runtime or one array. The supported runtime moves each tensor as separate objects, one HTTP
  request each, and is seven times slower on 449 tensors than on the same bytes in one array. `--flat` exists so that this
  cost is not presented as Flower's best.
- The one probe that finished (8 members, one array, beside two other probes) took 37 to 42 s per round and 4.55 CPU s per
  update. First access to a virtual machine's memory was a suspected cause, so 112 GiB were touched once before the runs above.
  The effect of that was not measured separately.
- The byte counts first missed the last round, because the deprecated server closed its connections before the next sample.
  The server now idles for 2 s, untimed, before the first round and after the last.
