# Baseline

Commit `187cdb6` is the first on which the whole system and its load generator run: 3 coordinators, 4 aggregators and 400
members over mutual TLS. Later speed work is measured against it.

`sparsemerge bench --members 400 --parameters 40000000 --rounds 3 --json`, unshaped loopback, on one otherwise idle
virtual machine (32 AMD EPYC vCPUs, one disk shared by the three replicas), three runs:

| Key | Run 1 | Run 2 | Run 3 | Target |
| --- | --- | --- | --- | --- |
| `violation_count` | 0 | 0 | 0 | 0 |
| `upload_bytes_max` | 533,333 | 533,333 | 533,333 | 533,333 |
| `download_bytes_median` (MB) | 16.2 | 16.8 | 16.8 | 15 |
| `turnaround_p99_seconds` | 3.15 | 2.97 | 2.61 | |
| `ack_p99_seconds` | 0.42 | 0.59 | 0.46 | 0.3 |
| `publish_median_seconds` | 1.68 | 1.57 | 1.45 | 0.3 |
| `server_cpu_seconds_per_update` | 0.066 | 0.054 | 0.050 | 0.04 |
| `server_peak_rss_bytes` (MB) | 949 | 942 | 917 | 1,074 |
| `shard_imbalance` | 1.014 | 1.014 | 1.014 | 1.1 |

The largest gap is publication: 0.8 s to merge and check, and 0.7 s to decode the Rice-coded delta a second time and
apply it. The load generator of this commit is not yet calibrated to real training.
