# Payloads on stores, outside the log

**Problem.** Every payload went to every coordinator. At 400 x 400M a round saves 3.8 GB, which takes 30 s into one link of 1 Gbit/s,
however many aggregators there are. The goal is 10 s on 30 machines.

## Roofline

With 27 stores of 125 MB/s, per round of 400 x 400M:

| Traffic | In, GB | Out, GB |
| --- | --- | --- |
| Uploads and two copies | 11.4 | 7.6 |
| Slices for the merge | 3.8 | 3.8 |
| Previews | 0.6 | 9.6 |
| Seconds | 4.7 | 6.2 |

Separate machines for storing, merging and serving would each use one direction of their link, and need 11.4 + 3.8 + 9.6 GB in 10 s: 20 machines
without any slack, and none of them idle while another kind is busy. So the store is a part of the aggregator.
4,000 x 40M has the same bytes in ten times as many updates, and 100 x 1B has 2.4 GB.

## Designs

Round trips are those between regions, from an upload's last byte to its receipt. The copies stream while the upload arrives in all of them.

| | A: a replica appends once its store confirms | B: confirmations before the proposal | C: the log carries payloads unless a replica has stores |
| --- | --- | --- | --- |
| Round trips in the leader's region; elsewhere | 1; 2 | 2; 3 | As A or B |
| A slow copy delays | Every later entry of that replica, and so its views | That update, if the majority needs it | |
| The leader's own replica | Needed for every update | Not needed | |
| A lost store | Blocks its replica's log until it is detected and its payloads are fetched | Delays only the members that upload to it | |
| The stores of a lost coordinator | Unused | Used | |
| Payloads are deleted | Two snapshots later, so snapshots follow the payload bytes | With their round | |
| Code | The consensus is unchanged | Fencing and draining; the push of blobs goes | Two paths |

**B** costs 80 ms more in a round of 7 to 10 s. In A, one slow store in each of two replicas stops all commits, and with 27 busy stores that is the normal state.
Only B was built, so A's column is an argument and not a measurement.

## The invariants

- **"A replica appends an entry only after its blobs are fsynced"** still holds for deltas, manifests, checkpoints and the payloads of a restored backup or an earlier release.
  For other payloads it becomes: an entry is *proposed* only after a majority of the replicas has fsynced the payload, and saves the update only if those processes are still registered.
  The majority of the entry and that of the payload may differ. Each outlives any minority, which is all that the promise needs.
- **"An old or empty disk neither votes nor answers until it has caught up"** still holds for the log. A coordinator now votes before its replica's payloads are refilled.
  No decision rests on a store's silence or on its lack of a payload, so an incomplete store may take new ones. It counts for `cluster wait`, a removal and a replacement only once it is complete.

Two rules close the gaps that B opens. *Fencing:* a store confirms, loses its disk, restarts and is refilled, and only then does the entry commit.
So each process is registered in the log, the refill starts from that state, and earlier confirmations are void.
*Draining:* a store leaves, and a replaced coordinator retires, only once its replica has its payloads.
The simulation finds a payload in too few replicas in 5 of 60 schedules without fencing, and in 4 without draining.

**A fault that the simulation missed,** because it has no partial transfers: a store did not count a payload as missing while any transfer for its round and member was open.
A member that had left a slow store thus let a removal complete without the copy. Now only a payload that was saved under the current directory is exempt, and for at most 10 s.

A file is deleted when its *round* has expired. A grace period would bound the time from a confirmation to its commit, and a list of digests would have to be current.
An outdated retention only keeps more, so the leader's messages need no order.

## Placement

The entry records the stores. A function of the digest needs no state, but moves payloads whenever a store is added, and hashing 240 payloads over 9 stores overloads one by about 30%.

**A wrong guess:** that the member's id could select its upload store modulo all stores, and its copies' stores modulo those of a replica. The two are correlated.
With three stores per replica, one of each got no copy at all: 9 to 11 MB fsynced per round against 22 to 25. The unit test had numbered its stores differently.

## A coordinator beside a single store

With one store per replica, the reference's 1.6 GB of traffic each way passed through three links, while the coordinators' three were idle. Over six links the roofline falls from 4.5 s to 2.6 s.

| Coordinators as stores | Busiest store's MB in and out a round | Median wait for a receipt | Between versions, three alternating runs |
| --- | --- | --- | --- |
| Never | 556, 614 | 2.4 to 2.8 s | 7.4, 8.7, 8.8 s |
| They take half of the copies (calculated) | 330, 500 | | |
| **Half of the uploads and copies** | 330, 365 | 1.0 s | 6.4, 6.5, 6.2 s |

The last build also had batched slices and cheaper screening, which change no byte. From two stores on, a coordinator takes no payloads: at 400M the sums and the delta need its link.

**Not built: only a majority of copies.** It would save a quarter of the bytes and about 9% of the CPU time (from the profile). But every slow store would then cost a timeout, and a replica would no longer have all payloads.

## Congestion

The first supervisor marked a store unavailable after 2 s, and the others fetched its payloads at once. With 80 members, 16M parameters, 9 stores and saturated links of 25 Mbit/s:

| Supervisor | Changes of a store in three rounds | Between versions | Uploaded but not saved |
| --- | --- | --- | --- |
| Fixed timeout, immediate repair, lagging copies cancelled after 10 s | 114 | 34.8 s | 64% |
| The timeout follows the second slowest store, repair after 30 s, lagging copies limited by count | 31 | 19.7 s | 34% |

These are single runs on an overloaded machine, and the three changes were not measured apart. An earlier run of the first row took 25.8 s. Both had elections.

## Blobs between coordinators

Entries now refer to a few large blobs. The push queues, their batches and the coordination of a push with a fetch were replaced by an offer, after which the peer reads
eight ranges at a time; one connection carries 253 Mbit/s at 80 ms. A publication costs one more round trip. The gain for large deltas is calculated, not measured.

## CPU time

`BenchmarkUpload` takes 12.8 ms for an update of 0.38 MB on three stores, on a busy machine: validation 5.5, creating three files 1.4, five SHA-256 passes 1.0, and the rest sockets, TLS and the scheduler.
The local copy's hash is redundant, and worth 0.7 ms at 1.3 MB. It stays because all copies then take one path.

A profile of 27 stores on four cores (200 x 40M) found 51% of their time in TLS handshakes. A slice read whose three stores were late went on to ask all others, each on a new connection.
Asking only the named stores for the first 10 s left 32%, and the merge's share rose from 4% to 16% (the first 50 s of one starved run each; the effect on a round was not measured).
The rest is probably cold connection pools, and hedged reads whose cancellation closes their connection.
A slice of 1/27 takes 0.9 ms to add, 0.1 ms to parse and 0.025 ms to cut, so batching them seemed useless. That overlooked the requests' connections; they are now [batched](merge-from-stores.md#batched-slices).

## The checksum's key

A store that validates must compute the keyed checksum, and the same machine merges. A key that the mergers lack would need a second validation elsewhere (14 ms per update at 40M),
or one set of sums per replica, which triples their traffic to the leader. Neither would stop a store from admitting an invalid update, so stores are trusted, and their certificates say so.

## Lost stores

`bench --members 60 --parameters 4000000 --links 0.5-5 --step-seconds 0.5 --stores 2 --server-mbit 200 --region-round-trip 80ms --member-round-trip 50-150ms --member-loss 0.5% --agents 0`
with `--fault-kinds`, once, on four cores of a busy machine. Rounds took 6.9 s, the links were not saturated, and there was no violation.

| Fault at peak traffic | A store is killed | Gets an empty disk | Is paused | A follower's region is killed | The leader's |
| --- | --- | --- | --- | --- | --- |
| Longest round over the median | 1.06 | 1.14 | 1.28 | 1.22 | 1.28 |

## Replacing a coordinator whose stores are down

The old coordinator retires once its replica has another complete copy. With two or more stores, a coordinator takes payloads only if a majority needs it, so with
all of them down nothing could become complete. Retiring without the wait could drop a copy that counts. The successor now takes the replica's payloads in that case.
