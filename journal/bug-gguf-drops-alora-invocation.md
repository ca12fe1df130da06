# An activated LoRA became a plain one in GGUF

**Found by** an independent model that tested the trainer. The conversion succeeded, and the file had no invocation tokens.

**Cause.** A variant was recognized only by additional tensors.

**Fix.** Every LoRA variant is refused, as are saved embeddings, missing tensors, and initializations that rewrite the base weights.

**Test.** `test_adapter_without_an_equivalent_is_refused` in test_convert.py.
