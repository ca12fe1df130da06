# The base model's score included trained biases

**Found by** an independent model that tested the trainer. With `bias="all"`, the base model scored as well as the adapter.

**Cause.** PEFT's `disable_adapter` does not undo what an adapter changes in place: biases, saved embeddings and replicated layers.

**Fix.** `training/base_model.py` copies those tensors before values are loaded, and restores them while the adapter is disabled, also below a coordinate map.
If a member's model arrives with a trained adapter, they come from the checkpoint.
Scores, memorization and the adaptation's report also restore the original layers. During training, replicated layers stay, because no rehearsal could remove their effect.

**Test.** test_base_model.py.
