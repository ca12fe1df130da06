# A decoder classifier without `pad_token_id` could not be probed

**Found by** an independent model that tested the trainers.

**How it showed.** `iterate_rounds` raised `ValueError` before the first round.

**Cause.** The probes are one batch, which such a model refuses.

**Fix.** During a probe its `pad_token_id` is -1, which no token has.

**Test.** `test_classifier_without_a_padding_token_is_probed_like_single_sequences`.
