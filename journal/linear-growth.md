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
