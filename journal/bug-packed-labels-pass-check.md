# Packed labels on the prompts passed for a `completion` run

**Found by** an independent model that tested the trainer.

**How it showed.** A Trainer with a packing collator and labels on every token took part in the run.

**Cause.** One ignored label counted as a prompt, but collators ignore the first token and the padding.

**Fix.** A prompt needs two distinct tokens outside the padding.

**Cost.** A first batch whose prompts all have a single token is refused.

**Test.** `test_completion_objective_does_not_take_padding_or_the_first_token_for_a_prompt`.
