# The recipe that the project started from

Before the product existed, a prototype simulation chose a first recipe. Its results are recorded here because the
later entries start from them. None of them comes from the product.

**Setting.** A two-layer GPT of width 128 with a 65,536-parameter adapter; CUAD cut by contract type into members whose
sizes span 40x; 60 rounds of 8 steps on 128 tokens; a 60% quorum. The base loss was 5.110, and seeds differed by about
0.01. Settings were chosen on the reported held-out set, and sizes are entropies without framing.

**Recipe.** Top 1% with error feedback; a gain of 16 on the local delta; residual decay 0.9; training from the version
plus 0.6 of the residual (step-ahead); annealing over the last 40%; bounds of 1.5 median norms and 4 median magnitudes;
a grid step of 2 median weighted magnitudes, with stochastic rounding below half a step.

| Members | Arm | Loss | Share of dense improvement | Upload | Download, bits per parameter |
| --- | --- | --- | --- | --- | --- |
| 200 | dense averaging | 4.184 | 1.00 | 1x | 32 |
| 200 | DiLoCo | 4.117 | 1.07 | 1x | 32 |
| 200 | plain top-k with error feedback | 4.341 | 0.83 | | |
| 200 | recipe | 4.208 | 0.97 | 317x | 2.1 |
| 200 | recipe, half the step, nearest rounding | 4.199 | 0.98 | 308x | 2.8 |
| 200 | 3% density, gain 7 | 4.160 | 1.03 | 123x | 3.7 |
| 200 | 3% density, gain 4, decay 1 | 4.200 | 0.98 | 121x | 4.3 |
| 200 | 0.3% density, gain 25 | 4.272 | 0.91 | 890x | 1.5 |
| 400 | dense averaging; recipe at gain 20 | 4.181; 4.190 | 0.99 | 317x | 2.7 |
| 20 | dense averaging; recipe at gain 6 | 4.236; 4.307 | 0.92 | 314x | 0.7 |
| 20 | 3.5% density, gain 4 | 4.252 | 0.98 | 108x | 1.7 |

Removing one part from a run that reached 4.200, without retuning: gain 4.546, decay 4.469 (4.280 at gain 6),
step-ahead 4.250, annealing 4.248, keeping a late member's delta 4.218. Without error feedback the run diverged.

**What it left open.**

- Gain 30 diverged at 200 members, and gain 16 at 20. A limit of 1.1 times the moving average of the merged norm
  prevented that but cost 0.075 at the right gain; started at round 4, it was free and useless.
  See [learning-divergence.md](learning-divergence.md).
- 10% sign flippers inside the bounds made the run diverge. A sign-vote test caught 18 of 20 (0.97) but neither noise
  (0.91) nor spikes (0.93). A cosine threshold caught noise too, along with 9 to 19% of the honest members. The entry
  bound was worth 0.08 against spikes. See [learning-screening.md](learning-screening.md).
- Nearest rounding left 15% of the updates nearly empty. Stochastic rounding fixed that, as did square-root weights.
  A step of 3 magnitudes cost 0.07.
- Training on a version that is one round old diverged, or reached 4.306 with a limited merged norm.

**Without gain:** a fixed k per chunk, selection weighted by curvature or by the paired LoRA factor (0.03 worse),
feeding the last merged delta back into each member's delta (diverged), and training on a lossy copy of the version
(0.02 worse).
