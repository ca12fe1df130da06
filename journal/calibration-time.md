# The time to calibrate an adapter

**Problem.** `sparsemerge-create-adapter` took over 20 minutes on one thread for SmolLM2-360M at rank 66, and wrote no progress to a log file.

CPU seconds under cProfile, one run each on a heavily loaded Zen 5 machine, both without packed weights. The roofline assumes 300 GFLOP/s in bfloat16 and 130 in float32.

| Phase | 94d8fc0 | afbcebd | Roofline |
| --- | --- | --- | --- |
| Loading and checks | 44 | 40 | |
| Sampling 16,384 tokens: 13 TFLOP | 362 | 206 | 43 |
| Three passes, with 84 TFLOP in the model and 24 in the moments, and the decompositions | 1,475 | 1,149 | 465 |
| Total | 1,883 | 1,397 | 508 |

**The command remains 2.7 times above its roofline.** Half of its time is the model's own passes, at the speed of a training step.

- The moments' products went through MKL. oneDNN is about twice as fast on such shapes, but their share of the passes only fell from 35% to 32%, while the attention became faster too.
- `torch.multinomial` draws one random number per class. With one per token, a batch of a two-layer model takes 7.1 s instead of 11.9.
- Every sampled position reads all weights, so a batch now has 64 sequences instead of 32. Its gain was not separated from that of SDPA replacing eager attention.
- Wrong guess: the QR and singular value decompositions. They take 1% of the time.

The two maps come from different sampled text and agree statistically. Their tensors have 136.6 and 135.9 factors on average. The median ratio of their diagonals
is 0.994 (5th to 95th percentile 0.96 to 1.05), and that of their factors' norms 0.996 (0.96 to 1.06).

Estimated and not built:

| Option | Estimate |
| --- | --- |
| One pass that accumulates whole second-moment matrices | It saves two passes of the model, a third of the time, but needs 3.6 GB here and over 60 GB for a 7B model. |
| One moment for layers that share an input | 17% of the moments, or 4% of the time. |
| Fewer tokens in the first two passes, or moments in bfloat16 | They change the map, so learning would have to be measured again. |
