# The codec in Go alone

**Problem.** The system must be Go without assembly. Commit `5e530a3` has the 671 lines of AVX2 and BMI2; `f5b744e` only
deletes them. Publication then took 0.8 to 1.2 s against a goal of 0.5 s, and released clients must still decode the deltas.

Nanoseconds on one vCPU of an idle Zen 5 machine, three runs each, timed alternately in pairs of commits:

| Stage | Assembly | Deleted | Packed rows (`5f24e35`) | Lane masks (`e482ab5`) |
| --- | --- | --- | --- | --- |
| Encode a sum, with prediction at rank 32 | 3.1 to 3.3 | 30.6 to 31.5 | 11.7 to 11.9 | 12.4 to 13.5 |
| Decode it | 2.0 to 2.1 | 15.3 to 15.7 | 9.9 to 10.2 | 7.2 to 8.0 |
| Encode a sum of a partition | 2.0 to 2.1 | 12.4 to 12.9 | 6.6 to 6.9 | 7.2 to 8.1 |
| Decode it | 1.4 | 10.7 to 12.8 | 6.3 to 6.5 | 4.9 to 5.3 |
| Checksum of a sum | 0.23 | 1.3 | 1.1 | 1.1 to 1.2 |
| Validate an entry (1% density in the first two columns, 4% in the others) | 8.8 to 9.2 | 10.1 to 10.3 | 8.9 to 9.3 | 8.8 to 10.0 |
| Publication in seconds, no map, 300 times smaller uploads | 0.34 to 0.39 | 0.80 to 0.87 | 0.46 to 0.53 | 0.51 to 0.62 |
| The same, 100 times smaller | 0.56 to 0.68 | 0.99 to 1.17 | 0.62 to 0.70 | 0.64 to 0.68 |

The load generator and the admission order also changed between these commits, and the last column's deltas were 17 to 28%
smaller, so the publication rows are not the codec's alone.

## What each change does

- **Four 16-bit columns per 64-bit word.** A word with flipped sign bits is linear in its elements, so one multiplication
  predicts four columns if no prediction overflows; other rows take the scalar loop. For the Gram matrix, the top 16 bits of
  a word times a reversed word are a dot product of four. The rANS encoder multiplies by a reciprocal. These were timed together.
  On 1,000 random adapters the old and the new code decoded each other's deltas, and 932 were the same bytes.
- **Lane masks.** The first decoder appended the lanes that need a word to an array. These hosts disable speculative store
  bypass, which suggested that the store's data-dependent address serializes the lanes. A bit mask gained 2.5 ns in decoding.
  The same change cost the encoder about 0.5 ns; each delta is decoded 403 times, and the two loops stayed alike.
- **Update tables as one array per field.** A table of structs made the loop no faster: the compiler
  emitted 115 instructions with spills. Arrays gave 90.
- **A wrong guess: that the update decoder is limited by its instruction count.** Removing nine more instructions gained 2%.
  Removing one table lookup from the chain from history to context gained 15%, from 7.1 to 5.9 ns at 25% density (minimum of 400 runs).
- **Delta format 2** codes only the occupied stripes of a round with a partition period of 4: 2.3 ns per parameter to encode and
  1.25 to decode, against 7.2 and 4.9. It was expected to be needed for the size, but format 1 with one row per stripe is only
  0.4 to 0.9% larger on normally distributed sums.
- **Two shards per aggregator**, so that it merges one batch while it receives another, and reading the next batch ahead.
  The read-ahead was not timed alone. The two shards and the shorter chain were timed together against `f5ca06b`, with links of
  5 to 50 Mbit/s: publication fell from 0.51 to 0.57 s to 0.42 to 0.47 s, and CPU time per update from 0.050 to 0.060 s to 0.047 to 0.050 s.

Against the first working commit, `187cdb6`, each with its own defaults, unpinned and without link shaping: publication 1.38 to
1.44 s against 0.43 to 0.54 s, turnaround 2.5 to 3.0 s against 1.7 s, the delta 16.7 to 17.0 MB against 6.4 MB, and CPU time per update
0.050 to 0.062 s against 0.063 to 0.068 s, for updates three times as large (`f5ca06b`).

## Not built (estimates)

| Idea | Gain | Why not |
| --- | --- | --- |
| Bit-packed or Huffman-coded sums from aggregators | 50 ms without a map, a quarter of that with one | It changes a released route, and the larger transfer of packed sums takes the gain back at 1 Gbit/s. |
| The leader applies its sums without decoding the delta | 70 ms without a map | Nothing would prove that the published bytes give the signed digest. |
| An update format with one symbol per four coordinates | a third of the decoding at 25% density | Light members would cost as much as heavy ones, and it is a second decoder for hostile input. |

## Figures of 0.1.0 that were not measured again

On seven separate machines, turnaround was 21.5 s in one site and 24.7 s across three, against 20 to 21 s of transfer. Two runs on
another set of machines took 35 and 38 s. Their median download took 14 to 16 s instead of 5 to 6 s, which points at the single generator
machine's tunnel; the cause was not isolated. With 8, 16 and 32 members, 0.1.0 spent 0.20, 0.11 and 0.076 CPU seconds per update: 110 to
200 times less than Flower's supported runtime, and 28 to 45 times less than its faster configurations.
