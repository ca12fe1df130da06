# What `verify` trusts, and what it and `export` cost

## Trust

**Problem.** A member must be able to check the cluster offline without receiving other members' updates, and a check
that takes its key from the thing it checks cannot fail.

- The cluster key comes from the member's directory or from a file, never from the export. With a member's directory, the
  receipts come from there too, so an export cannot leave out an awkward one.
- There are two exports. Publishing a linear checksum of each update would let members check the sum, but the operator
  could list any checksums for the other members, so it would prove nothing. Members check inclusion and weights; an
  auditor checks the sums.
- The tests sign wrong histories with the real cluster key (17 kinds), besides changing, cutting, extending and deleting
  every file.

**Bug, found by that second test:** a newline appended to the newest manifest passed. Signatures ignore white space, and
no later manifest pins the newest one's digest. `verify` would have printed another digest for the same history, which
two members would read as a fork. It now requires the published encoding.

## Cost

First measurement, on a machine with a load of 90 to 110, so that only CPU time and memory mean much. The run had 3 rounds
of 240 updates, of which `verify` summed 2.

| | 40M: user time | 40M: memory | 400M: user time | 400M: memory |
| --- | --- | --- | --- | --- |
| `export` | 2.2 to 2.4 s | 0.34 GB | 22.7 s | 3.2 GB |
| `verify` | 10.2 to 10.8 s | 0.50 to 0.64 GB | 96 s | 6.2 GB |

Time is linear in the size. The worst figure was memory: twice what the data need (1.6 GB of weights for `export`; 1.6 GB
of sums and 1.3 GB of updates for `verify`), so an 8 GB laptop could barely verify.

| Attempt, at 40M | `export` | `verify` | Kept |
| --- | --- | --- | --- |
| Reuse one buffer when writing safetensors | 0.34 GB: **wrong guess**, the garbage came earlier | | no |
| Collect explicitly after each round | | 0.54 to 0.57 GB | no |
| Collect at 10% heap growth instead of 100% | 0.20 GB | 0.35 GB | yes |

The heap is a few arrays without pointers, so a collection has almost nothing to scan. At 400M the setting took `export`
from 3.2 to 1.8 GB and `verify` from 6.2 to 3.4 GB, for under 2% more user time. The later vectorized delta decoder nearly
halved `export`'s time; the operator guide has the current figures.

**Left:** `verify` decodes each update twice, once for the admission check and once for the sum; the entry decoder was 47%
of its profile. One pass would save about a quarter, but would need a second implementation of the bounds check.

## Old manifests

`verify` kept every manifest, and a map of all update digests to find an update that two rounds list. For 50,000 updates that was 4.7 MB, or 95 bytes each.
It now keeps the manifests of the recomputed versions and of receipts, and the first 8 bytes of every digest: 0.52 MB. Equal prefixes start a second pass, which
compares whole digests, so a collision costs time only. A sort on disk would need no memory, but `verify` writes no file. `evidence` keeps only the newest manifests.
