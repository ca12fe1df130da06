# Between the model and the agent

## Problem

The agent works on one flat float32 vector. A member's model may be 16-bit, name its adapter freely, or be the wrong
model altogether, and none of these may corrupt the run without notice.

## Decisions

- **Names.** PEFT's `get_peft_model_state_dict` maps the live parameters to their saved names, and tensor identity maps
  them back. Rewriting the names here would repeat PEFT's rules for `modules_to_save`, DoRA and embeddings.
- **16-bit adapters.** `trained - start` would count the rounding of the start point, up to 0.4% of each weight in
  bfloat16, as learning, and the gain would multiply it. The delta is taken from the rounded start.
- **Base model fingerprint.** A digest of the weights differs between float32 and bfloat16 loads of one model, and a
  digest after rounding fails on float16 through double rounding. A digest of the files does not apply to a model in
  memory. Eight stored values per tensor, compared after rounding, work for all three and take 16 kB for distilgpt2.
- **Evaluation** runs after the hand-over, while the agent uploads and the round waits for its quorum.
- **Files, not shared memory.** The hand-over takes a fraction of a second of a 60 s round at 40M parameters
  ([figures](../docs/trainer-performance.md)), so mapping the files was not tried.

## Bugs

- Leaving PEFT's `disable_adapter()`, used for the base model's loss, makes every adapter tensor trainable: 8 trainable
  tensors became 16 in a model with frozen A matrices. The flags are now restored.
- `HF_HUB_DISABLE_TELEMETRY` is read once at import, so setting it had no effect in a script that imports transformers
  first. The package now sets the library's constant.
- Each Python process of the tests spent 27 CPU seconds on imports, against 12 with cached bytecode, because
  `PYTHONDONTWRITEBYTECODE` was set. The tests now unset it for their child processes.
- The first installation test revoked one of two members and timed out. The open round's roster is fixed, so its quorum
  of two could only end at the deadline, as specified. The test now has three members.
