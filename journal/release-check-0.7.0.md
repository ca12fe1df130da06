# The final checks of 0.7.0

They ran on the product code of `7ab924b5` unless a row names another commit. Independent models wrote the scripts, which are not in the repository. The [record under faults](record-check-0.7.0.md) has its own file.

| Check | Outcome |
| --- | --- |
| 118 scripts for the bugs of 0.6.0 | 113 pass. One of them, 1,200 members without stores, first failed at a load average of 100, with rounds of 24 to 36 s and an election; on a quiet machine they took 15 to 19 s. [One fails](bug-old-member-evidence-hangs.md). Four are outdated; three corrected copies ran again, and pass |
| 176 scripts for earlier bugs | All pass, 27 as corrected copies, and one at its second attempt after a set-up error. One runs only its mode with a slow link: slow syncs and starvation fail it, as on 0.6.0 |
| Upgrade of a live cluster of 0.6.0 with stores and four real trainers, then a restore of its backup | 51 of 51 checks pass |
| `make demo` in a clone that `.ci/run` had set up | Passes in 128 s |
| The Go tests of `make test` in a fresh clone of `47cbcbd9`, on two cores | Two fault tests failed. One [test was wrong](bug-dropped-replies-test-on-two-cores.md), and another program took a port of the other. Both then passed three times on two cores; the whole suite was not repeated there |

## What the fixes cost

`bench` with 400 members, 40M parameters, seven rounds and data in memory, on 32 cores. 0.6.0 and `fb0c0929`, which has the release's Go code, ran alternately. No run had a violation.

| | 0.6.0 | 0.7.0 |
| --- | --- | --- |
| [Three emulated regions](../docs/performance.md): time between versions, s | 5.0, 5.1, 5.0 | 5.6, 5.3, 4.7 |
| Longest round over the median | 1.40, 1.12, 1.13 | 1.07, 1.07, 1.24 |
| Uploaded but not saved, % | 5, 6, 6 | 15, 5, 5 |
| Servers' CPU time per update, s | 0.20, 0.16, 0.16 | 0.15, 0.15, 0.16 |
| Loopback with unlimited links: median round, s | 2.14, 1.98, 1.96 | 1.82, 1.82, 1.71 |

Over the network the medians are 5.0 and 5.3 s, within the spread of 0.7.0. Its run with 15% unsaved was not examined.
