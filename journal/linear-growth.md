# Growth with members, parameters and aggregators

## Members

Serving downloads cost 0.85, 28 and 173 CPU seconds a round at 400, 4,000 and 10,000 members. In a profile of three rounds
with 4,000 members and 400,000 parameters, manifests took 9.3 s of the 14.7 s in downloads: each member fetched a list of
2,400 updates, 105 bytes each.

| Option | Result |
| --- | --- |
| A new manifest format with the list in a separate blob | Released clients cannot read it, and it needs a new kind of replicated blob. |
| A Merkle proof per member | The same format change, for a proof that the signed receipt already gives. |
| A signed excerpt on request (chosen) | No stored format changes; any replica signs it from the cached manifest. |

An excerpt is bound to the manifest's digest by the cluster's signature and not by a hash. So agents accept one only above
512 updates, the reference consortium reads complete manifests, and evidence always does. All members ask for a new
manifest at once, so the requests share one parse of it; otherwise the parsing would be quadratic instead.

Afterwards, with 4M parameters, all servers together spent 0.0132 to 0.0141 CPU seconds per update with 400 members and
0.0106 to 0.0110 with 4,000: 7.8 times the cost for 10 times the members. The delta itself grew from 0.65 to 0.93 MB, because
the entropy of a sum grows with the logarithm of the number of terms. The bytes served therefore grow 14 times, and no
lossless format changes that.

The delta cache was deleted: its gain had been within the spread between runs (`coordinator-speed.md`).

## Parameters

0.1.0 reported 17 times the publication time and 14 times the CPU time at 400M parameters, from a run of one round. Profiles
of three rounds with 40 members, on a busy machine, show no superlinear function in the product: the coordinators used 15.8
and 154.5 CPU seconds, and SHA-256, decoding and encoding each grew 10 to 10.5 times. What grew faster was the kernel's first
touch of new pages (`post_alloc_hook`, from under 0.17 s to 5.3 s), which is slow in a virtual machine and falls mostly in round 1.

Reading the code found a second cause. The leader's payload cache held 64 MiB, but one group of eight updates is 43 to 128 MB
at that size, so sessions that drift apart read and hash each payload again. It now always holds three groups. That gain was
not measured alone.

## Aggregators

| Busiest aggregator over the mean, 16 aggregators | Equal ranges | Ranges by sampled load |
| --- | --- | --- |
| 90% of the entries in two layers | 1.08 | 1.04 |
| 90% in every fourth row of two layers | 1.29 | 1.04 |

Segments declare their entry counts, so the sample costs no decoding. It is the median of seven updates: with the first update
or the mean, one member could choose the split. Ranges that move with each update would need overlaps of about six partitions
(estimated), and were not built.

With a partition period of 4, a 40M-parameter round has only 76 or 77 partitions, and whole partitions limit the balance: 1.05
with 8 aggregators, 1.11 with 12 and 1.06 with 16 (`bench --members 64`), and by calculation 1.18 with 15. Splitting a partition's
updates between two aggregators would remove that, but the leader could then no longer replace one range's sums on its own.

## Members, measured again

An independent client measured 17 times the server CPU from 400 to 4,000 members. `bench` does not reproduce that: in lockstep with 4M
parameters, 0.3.0 took 9.9 times, and the build with download caches 9.3 times (one run each, on a machine that other work kept busy).
Comparing the two sizes' profiles, function by function, found these to grow faster than the roster:

| Cause | At 4,000 members | Result |
| --- | --- | --- |
| Above 384 held updates per replica, each further one was refused and uploaded again | 1,600 to 2,800 retries in four rounds | They wait in files. No retry in two runs; 1,692, of a cause not identified, in a third under a load average of 76 |
| Each update that left the quorum gate woke all that waited | 1% of the CPU time, from 0.1% | It wakes one |
| Downloads: the delta is 1.4 times larger, and the kernel touches new pages for socket buffers | 14% of the CPU time | [Spread over the aggregators](download-caches.md). `TCP_NOTSENT_LOWAT` of 128 KiB gave 12%, in one run, and was not kept |
| The Go collector | 14%, from 9% | Left |

Three alternating runs of `bench --parameters 200000 --rounds 4 --training-seconds 8` in blocking rounds, on the same busy machine:

| | Members | Server CPU (s) | Of that, coordinators | Quorum trained to close (s) | Close to version (s) |
| --- | --- | --- | --- | --- | --- |
| 0.3.0 | 400 | 18.0, 16.4, 18.2 | 15.4, 13.9, 15.6 | 0.10, 0.36, 0.10 | 0.07, 0.14, 0.05 |
| 0.3.0 | 4,000 | 121, 103, 117 | 104, 87, 99 | 0.71, 0.55, 0.45 | 0.48, 0.45, 0.31 |
| Afterwards | 400 | 19.3, 18.3, 19.8 | 15.2, 14.5, 15.6 | 0.14, 0.07, 0.05 | 0.07, 0.11, 0.06 |
| Afterwards | 4,000 | 128, 109, 119 | 101, 84, 91 | 1.23, 0.47, 0.38 | 0.71, 0.44, 0.25 |

The times did not change beyond their spread. All servers together use 1 to 12% more CPU, probably for the caches' connections and authorizations.
With 160 members and 40M parameters, the leader took 6.9 CPU seconds with 2 aggregators and 7.2 with 22.
