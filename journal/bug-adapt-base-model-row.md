# The row "Base model" of `sparsemerge-adapt` measured a random adapter

**Finder.** An independent model that tested the member's side.

**Symptom.** With `init_lora_weights=False` its loss was 6.617 instead of 6.543.

**Cause.** It evaluated a newly initialized adapter, and assumed that this has no effect.

**Fix.** It is evaluated with the adapter disabled.

**Test.** `test_base_loss_does_not_depend_on_the_adapter_initialization`.
