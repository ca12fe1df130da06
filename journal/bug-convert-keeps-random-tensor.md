# `sparsemerge-convert` saved a random base tensor

- **Found by** an independent model that tested the scores and exports.
- **Shown:** a classifier's adapter on a BERT checkpoint without a pooler gave a model with other outputs.
- **Cause:** only an adapter with `sparsemerge.json` was compared with its base.
- **Fix:** each missing tensor is perturbed, and the conversion refuses if the output changes. So an unused pooler still converts.
- **Test:** `test_adapter_is_refused_only_if_its_output_depends_on_a_tensor_that_the_checkpoint_lacks`.
