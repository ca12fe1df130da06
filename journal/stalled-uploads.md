# Stalled uploads

**Problem.** An upload took one of a replica's 512 slots before its body arrived, so 520 stalled members blocked all others
until their body timeout.

| Option | Verdict |
| --- | --- |
| A shorter timeout, or a minimum rate | A member can send at just that rate. Not built |
| Evict the slowest upload when the slots are full | Evicts honest members on slow links in a large consortium. Not built |
| No limit while an upload arrives | Memory grows with the roster. Not built |
| 128 MiB in memory, further uploads in temporary files, and a slot only once the body is complete | Chosen: nothing waits for another member's connection |

Complete uploads that wait for other members may take only 384 of the slots, or they would block the awaited ones.

100 members sent 343 kB each to one replica at once, on new connections, at 40M parameters. Three alternating runs on a busy machine:

| p99 of the receipt | 0.1.0 | Now |
| --- | --- | --- |
| No stalled upload | 0.32 to 0.40 s | 0.38 to 0.54 s |
| 520 uploads stalled after 30 kB | 38.6 to 39.2 s | 0.30 to 0.43 s |

The replica's peak memory was 0.56 to 0.61 GB in both. The two builds differ in more than this change, including the removal of
the assembly; the slower first row was not attributed.

With 4,000 members a replica had more than 384 such uploads, and refused the rest, which were sent again and again. The limits are now
256 and 128, and further held uploads wait in temporary files; see [linear-growth.md](linear-growth.md).
