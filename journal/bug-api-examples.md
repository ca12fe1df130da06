# Two examples of the API's page were wrong

**Found by** an independent model that tested the trainer.

**How it showed.** With LoRA on a tied embedding or head, the merged model's logits differed by 2.7 and 175, and with `layer_replication` it could not be saved.
The `SFTTrainer` example failed on a CPU.

**Cause.** PEFT merges into weights that several modules share. TRL defaults to bfloat16.

**Fix.** The example copies the weights first, after which all three agree within 4e-7. The other sets `bf16=False`; it was not run again.

**Test.** `test_documented_merge_preserves_the_logits` runs the page's code.
