# `--precision float32` computed in 16 bits with LoRA on a tied head

**Found by** an independent model that tested the trainer. The logits of a 16-bit checkpoint differed from PEFT's in float32 by up to 0.07.

**Cause.** On a CPU, the weights of fused layers stay in 16 bits and are converted at each use. A tied head shares its weight with the embedding, whose lookup converts nothing.

**Fix.** The embedding is always converted.

**Test.** `test_float32_score_of_a_tied_head_has_no_rounding` in test_base_model.py.
