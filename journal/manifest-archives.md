# Manifest archives

**Problem.** The state listed the digest of every version's manifest, and each manifest was a file. A month of 7 s rounds is 400,000 of them,
so every snapshot, restart, backup and new replica grew with the run.

| Option | Why not, or why |
| --- | --- |
| Delete old manifests | They rebuild old receipts and are the evidence |
| A tree of index blobs, with one root in the state | The state is then constant, but the replica must know every blob to keep and repair it, so it would have to parse them. The files remain |
| Append-only files outside the blob store | A second mechanism for replication, repair and backups |
| **ZIP archives of 512 manifests or 32 MiB, as blobs** | The audit log's mechanism. A manifest is read without the others, and any tool opens an archive |

The state still grows, by one entry of 130 bytes per archive. With 4,000 members an archive holds about 125 rounds.
A manifest that every replica has lost stays listed by itself, so that `status` keeps reporting it.

A state of 400,000 rounds with generated manifests of 750 bytes was restored into three coordinators on one busy machine, in memory-backed storage. The new one was generated with its 781 archives.

| | Before | With archives |
| --- | --- | --- |
| Blob files per replica | 400,007 | 917 |
| `raft.log` | 46 MB | 0.16 MB |
| From killing all coordinators until the cluster is healthy, three times | 4.1 to 4.4 s | 0.8 to 1.0 s |
| `cluster restore` | 239 s | 3 s |

**Not solved.** `evidence` and `verify` still download and hold every manifest, one by one. An upgraded state is packed in the background, but its files are deleted only after the next snapshot.
A restore of 400,000 unpacked manifests with the new code did not end within 9 minutes at a load average above 100; one of 30,000 took 24 s.
