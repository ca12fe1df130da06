# A 16-bit member delivered rounded base weights

**Found by** an independent model that tested the trainers.

**How it showed.** With LoRA on `lm_head`, the member's adapter differed from the export by 2.2e-3.

**Cause.** `MasterWeights` chose its tensors by name and by `requires_grad`, so a frozen tensor of the run stayed in 16 bits.

**Fix.** It takes every tensor of the run's layout.

**Test.** `test_16_bit_member_delivers_saved_base_weights_exactly`.
