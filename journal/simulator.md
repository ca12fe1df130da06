# The simulator

## Problem

Learning figures have to come from real agents and a real cluster with up to 400 members, on a few dozen cores. A
process with its own model per member would need 400 x 750 MB, and stock PyTorch trained only 94 tokens per core-second.

## Rounds in lockstep

| Option | Result |
| --- | --- |
| Members run freely on a shared pool | Not built. The round would close once the pool had worked through 60% of the members, so the others would not have trained on that version, and the run would not have the baseline's steps. |
| All train, then all hand over (chosen) | Every member takes the same batches as in the baseline. The agent accepts the deltas of the 40% who miss. |

The first plan also let the simulator hand over the deltas of those who had missed first. That would have reported the
simulator's fairness as the product's. With a random order and only the cluster's holds, the longest missed streak was
1 round at 8 to 20 members and 2 at 100. Lockstep says nothing about slow links; the load generator covers those.

Machines synchronize through Gloo collectives, which also sum the dense baseline. `all_gather_object` was rejected
because it unpickles network input. Two machines and one machine give the same dense loss within 0.001.

## Tokens per core-second

distilgpt2, rank 32, 64 tokens per member and step, one thread of an AMD EPYC with AVX-512 BF16. The machine had a load
of 70 on 32 cores, so these are CPU seconds: the median and range of four steps, alternating between the variants.

| Variant | Tokens per core-second |
| --- | --- |
| Stock transformers and PEFT, float32 | 94 (89 to 98) |
| **All changes** | **395** (336 to 431) |
| without bfloat16 | 127 (123 to 137) |
| one member per pass, not 8 | 233 (215 to 266) |
| 4 members per pass | 310 (288 to 381) |
| 16 members per pass | 370 (345 to 458) |
| without `mallopt` (not alternated, since it cannot be undone) | 349 (290 to 356) |
| fused attention, not eager | 363 (332 to 456) |
| transformers' GELU, not the native kernel | 359 (335 to 497) |

The last three lie within the noise. A profile supports two of them: the fused attention's backward pass took 8% of a
stock step, and the composed GELU about 4%. Forming the cross-entropy's gradient directly gained 2% at 128 tokens per
pass and 96% at 512 (286 to 560, one earlier run).

Roofline: a token costs 4 x 82M = 0.33 GFLOP, and one large bfloat16 product ran at 234 GFLOP/s under the same load,
which allows 714 tokens. The base model's products are 60% of a step. The rest is spread over the LoRA products, AdamW,
softmax and copies, none above 8%.

Wrong guess: bfloat16 would not affect the reported loss. GPT-2's logits lie near -100, where its resolution is 0.5, and
a float32 loss of 4.0313 became 4.0362. Subtracting the mean row from the output layer gives 4.0321.

## First run with 100 members

At the first complete version, distilgpt2 at rank 32 on CUAD, 20 rounds, one seed, 5 workers on the busy machine:

    sparsemerge-simulate --data cuad.jsonl.xz --members 100 --rounds 20 --workers 5

The test loss fell from 4.014 to 3.500 in 553 s. The largest update was 58,982 bytes (160x), and a version took 2.36
bits per parameter. The first screening thresholds suspended 5 honest members, all small and slow.

No GPU was available, so the CUDA branches of the simulator and of `sparsemerge-train` have not been run.

## Where a run's time goes

A profile of `quick` on loaded AMD EPYC cores: the workers took 67% of the CPU time, the agents 21%, at about 50 ms per member and round, and the servers 9%.
A token takes 35 MFLOP, three quarters of them in the output layer, or 390 µs at the measured 90 GFLOP/s. A worker needed about 800 µs, and up to 1,200 when every core was busy.

| Change | Saving |
| --- | --- |
| `--cache-directory` keeps the calibrated adapter | 1.5 core-minutes for pythia-14m on one thread, 15 or more on ten contended ones, and about 10 for distilgpt2 |
| One coordinator and one aggregator | The servers' share was 5% afterwards, on `scale` |
| Sweeps evaluate every 50 rounds, not 5 | Evaluations were 13% of a worker's time |

**Without gain:** computing the output layer in chunks that fit the cache (378 µs per token against 347), and MKL's code paths for Intel processors.
`scale` still takes about 4 core-hours and 26 GB, `long` 3, `wide` 2 and `tokens` 1.3.
