# Bugs in the trainer

Most are interactions with a model type, a precision or a restart.
Each entry describes the code of its time. Independent models found most of these bugs.

## The row "Base model" of `sparsemerge-adapt` measured a random adapter

**Finder.** An independent model that tested the member's side.

**Symptom.** With `init_lora_weights=False` its loss was 6.617 instead of 6.543.

**Cause.** It evaluated a newly initialized adapter, and assumed that this has no effect.

**Fix.** It is evaluated with the adapter disabled.

**Test.** `test_base_loss_does_not_depend_on_the_adapter_initialization`.

## A follower exited if a run began during `sparsemerge-adapt`

**How it showed.** It exited with "another trainer is using member".

**Cause.** The adaptation holds `corpus.lock`, for which the trainer waited one second.

**Fix.** A trainer, which holds `trainer.lock`, waits without a timeout and logs that.

**Test.** `test_private_run_that_is_replaced_during_the_scan_is_refused_at_every_start` holds the lock.

## An adapter with batch normalization was refused

**How it showed.** `run create` refused the I64 tensor `num_batches_tracked`, although the API advised putting such modules in `modules_to_save`.

**Cause.** Only floating-point tensors were read. Behind that, the trainer could neither view a scalar tensor nor scale an integer one.

**Fix.** The counter is a value of the run's vector, and is exported as float32, which PEFT loads. The module must be in evaluation mode, inside the adapter too:
a change of its statistics would be multiplied by the gain, which can make a variance negative. That follows from the recipe, and was not run.

**Test.** `test_adapter_with_batch_normalization_trains_and_equals_the_export`.

## A restart deleted files in `adapter`, and did not restore a lost one

**How it showed.** A start after the run's end deleted a file that the user had added to `adapter`. Once the trainer had joined the next run, it did not restore a deleted `adapter`.

**Cause.** A repeated delivery replaced the whole directory. `joined-run.json` forgot a run when the next one was joined.

**Fix.** A repeated delivery replaces only its own files. `joined-run.json` keeps `previous_run_id`, whose result a start delivers if `adapter` is missing.

**Costs.** A member that moves `adapter` away downloads it again at the next start. If the current run has finished too, the earlier result is archived a second time.

**Tests.** `test_repeated_delivery_keeps_the_files_that_a_user_has_added` and `test_lost_result_is_restored_during_the_next_run`.

**Second reading.** An independent model found that the renames failed if `adapter` was a link to another file system, so each file is now copied atomically:
`test_repeated_delivery_follows_a_link_to_another_file_system`.

## Batch normalization in training mode was missed after a validation

**How it showed.** A loop body that ended with `model.eval()` was not refused. The member's model had the loss 0.000, and the export of the same version 47.1.

**Cause.** The mode was read only after the loop body.

**Fix.** During the rounds, a hook on each such module refuses a forward pass in training mode.

**Test.** `test_training_mode_is_refused_although_the_loop_body_ends_in_evaluation_mode`.

## The rule for repeated data cost a classifier its later passes

**Found by** the model that [changed that rule](bugs-training.md#the-loss-rose-in-an-honest-run-on-repeated-data), on a small workload.

**How it showed.** On `labels`, the test loss was 1.379 instead of the 1.293 of 0.4.0, and so worse than DiLoCo's 1.320.

**Cause.** The fourth power of the passes was chosen on language models. A classifier learns one label per example, and gains from several passes.

**Fix.** For the task type `SEQ_CLS`, the divisor is the larger of the passes and the fourth power of a third of them. Its sum still converges. Other tasks are unchanged.

One run each, seed 1, through a real cluster. The small workload is pythia-14m on the clauses of 80 contracts, with 3 members and 160 rounds, or about 16 passes.
The number was chosen on its validation curve.

| Passes that count as one | `labels`: validation; test | Small workload: lowest validation; last; test |
| --- | --- | --- |
| 0.4.0, as recorded then | 1.274; 1.293 | not measured |
| 1 | 1.393; 1.379 | 2.538; 2.555; 2.449 |
| **3** | 1.286; 1.279 | 2.166; 2.170; 1.830 |
| 4 (failed: the loss rises) | 1.296; 1.294 | 2.179; 2.238; 1.848 |

The [data weight](repeated-data.md#most-members-repeat-their-data) has replaced this divisor.

## Each continued run trained on the same first rows

**How it showed.** With `sparsemerge.train` and 4,000 rows, all 328 rows of the second run were those of the first.

**Cause.** A new run began with a new record at epoch 0, whose order depends only on the Trainer's seed.

**Fix.** The position continues, and passes count from the position at the run's start. `training.json` gains two fields for that.

**Test.** `test_next_run_continues_the_order_and_counts_its_own_epochs`.

## A trainer with an exclusion exited when its working directory was deleted

**Found by** an independent model that checked the corrections of the exclusions, and that wrote the fix. No release has this bug.

**How it showed.** It exited with `No such file or directory`, although all its paths were absolute.

**Cause.** Each check for links resolved the patterns against the working directory.

**Fix.** Without a working directory, a pattern has only its other spellings, which include those that its first match stored.

**Test.** `test_check_does_not_need_the_working_directory`.

## Models that call fused attention directly had wrong gradients in the API

**Found by** a review of the [journal](attention-gradients.md), which explains the cause.

**How it showed.** A small Falcon whose keys share a large component had gradients that were 50 times too large. The built-in trainer's check would have noticed; the API has none.

**Fix.** During a run, PyTorch's own function subtracts the mean key as well. The error is then 0.0003.

**Cost.** One more pass over the keys in each layer; not timed.

**Open.** The API still compares no gradients, so other kernels, such as FlashAttention, are unchecked. The built-in check admits 25% in bfloat16:
rounding alone gives 5.5% on small models, and without figures from a GPU a lower limit could force large models onto kernels that exceed their memory.

**Tests.** `test_model_that_calls_pytorch_attention_directly_has_correct_gradients`; `test_bfloat16_kernel_with_a_gradient_that_is_15_percent_wrong_is_replaced` is expected to fail.

## A running trainer missed a changed link, and lost files to another command

**How it showed.** After the link that `--data` names was pointed at an export without five contracts, the trainer kept sending training on them. And after
`sparsemerge-adapt --data contracts/leases`, a waiting follower trained an extension on 100 of its 500 contracts.

**Cause.** The files of a running trainer were whichever rows `corpus.sqlite` had. Those have real paths, and other commands change them.

**Fix.** The trainer keeps its files in memory, by their paths below `--data`, and each check resolves `--data` again. That costs 8 bytes per file.

**Test.** `test_data_link_with_a_new_target_withdraws_the_missing_contracts`, `test_scan_of_another_command_does_not_change_the_files_of_a_run`.

## Round 1 opened before a following trainer had loaded its model

**Found by** an independent model that checked the fixes to the member agent and the trainer.

**How it showed.** With `--follow` and a slow load of the base model, round 1 of the second run opened during the load. The first run had waited.

**Cause.** A new step delivers the previous run's result before the trainer joins the next. `GET /v1/adapter` shared the code of `GET /v1/result` that
counts the request as one for a task, so the agent reported `ready` for the new run.

**Fix.** `GET /v1/adapter` makes the trainer idle, and its next request for the run makes it preparing again.

**Failed attempt.** Rejected before it was built: leaving the trainer preparing. One that exits after the delivery would then delay round 1 and each
result for as long as a separately started agent runs.

**Cost.** Round 1 does not wait for a member that is still downloading a result that it missed.

**Test.** `TestRequestForAnEarlierAdapterDoesNotMakeTheTrainerReady`.

## `export --force` kept the replaced adapter's settings

**How it showed.** A run that started from the export had another adapter's objective.

**Cause.** `sparsemerge.json` was not removed if the run had none.

**Fix.** It is removed. The old `training.json` is removed first, so an interrupted export has no wrong label.

**Test.** `TestForcedExportRemovesTheSettingsOfTheReplacedAdapter`.

## The API's gradient check disabled fused attention for QLoRA

**Found by** an independent model that checked [that check](bugs-training.md#the-gradient-check-admitted-25-in-bfloat16-and-the-python-api-had-none) before its release.

**How it showed.** With 4-bit weights, bfloat16 products and `prepare_model_for_kbit_training`, the correct gradients differed by 2.0% for SmolLM2-135M and by 1.02%
for distilgpt2. Training then used the unfused attention, whose memory grows with the square of the sequence length.

**Cause.** The tolerance was that of the embedding's dtype, float32, but each quantized layer rounds its input to bfloat16.

**Fix.** The tolerance is that of the coarsest parameter, and a quantized layer counts as bfloat16. The passes also disable TF32, which would round likewise; that was not run on a GPU.

**Test.** `test_gradient_check_allows_for_the_rounding_of_quantized_layers`.

## The gradient check admitted 25% in bfloat16, and the Python API had none

**Found by** a review of [the check's](attention-gradients.md) stated limits.

**How it showed.** A bfloat16 kernel whose gradient was 15% too large was kept. A model of the API that bypassed the correction of fused attention trained on wrong gradients.

**Cause.** The tolerance was over four times the measured rounding, and the check was part of the built-in trainer.

**Fix.** The tolerance is 0.12. The API compares fused attention with the unfused form on 64 public tokens, and disables it if they differ.

| Relative difference from rounding alone, in bfloat16 on a CPU | Built-in trainer | API |
| --- | --- | --- |
| distilgpt2 | 0.036 | 0.027 |
| gpt2 | 0.072 | 0.074 |
| SmolLM2-135M-Instruct | 0.061 | 0.066 |

**Failed attempt.** A random projection of the logits in place of the loss differed by 0.25 for gpt2.

**Cost.** Two passes at the start. A model whose rounding exceeds 0.12 gets the slower kernels; no large model and no GPU was measured.

**Limits.** A smaller error cannot be told from rounding. The API checks the model's own dtype, so not the kernels that autocast selects, nor the `flash-attn` package.

**Tests.** `test_bfloat16_kernel_with_a_gradient_that_is_15_percent_wrong_is_replaced` and `test_model_that_calls_pytorch_attention_directly_has_correct_gradients`.

## The trainer crashed when its proxy could not reach the model hub

**How it showed.** A restart ended in a traceback of the HTTP library, although the pinned model was cached.

**Cause.** transformers falls back to its cache after a refused connection, but not after other transport errors.

**Fix.** After any such error, the cached snapshot is loaded as a directory. Without one, the error names `--base-model`.

**Failed attempts.** `local_files_only` does not reach the search for an adapter file, and the offline flag is ignored by an open session of huggingface_hub 0.34.
The cache is not tried first, because an interrupted download could then never complete. Each load therefore still asks the hub.

**Test.** `test_cached_model_loads_while_the_proxy_cannot_reach_the_hub`.

## Ctrl-C in a plain PyTorch loop waits for a submission during an outage (open)

**How it showed.** With the cluster stopped, a loop over `iterate_rounds` exited 35 s after SIGINT, and otherwise after 1.8 s.

**Cause.** `Pipeline.__exit__` skips its wait of 30 s only for `KeyboardInterrupt`. An exception in the loop body reaches the generator as `GeneratorExit`, as `break` does,
and after `break` the previous round's submission must complete.

**Not fixed; no change was attempted.** Only `Member.__exit__` knows the exception. If the wait moved there, a submission would stay active after `break`, concurrently with
`discard_residual`, the next `iterate_rounds` or the exit of the process. Each would need its own wait, and an omission could send training on a withdrawn contract.
That risk outweighs a bounded delay.

**Test.** `test_interrupt_in_the_loop_body_does_not_wait_for_the_submission`, expected to fail.

## A loop that did not resume `iterate_steps` never got a version

**How it showed.** In a pipelined run its model stayed at the first start point.

**Cause.** Only `iterate_steps` moved the weights to a new version.

**Fix.** The end of each round does so too.

**Test.** `test_loop_without_iterate_steps_follows_the_versions`.

## The loss rose in an honest run on repeated data

**How it showed.** Three members with 40 short contracts each lost 0.09 nats between versions 75 and 151, from their second pass on.

**Cause.** A delta was divided by the number of passes. That sum diverges, so the later passes outweighed the first, and the adapter memorized the data.
Also, the limit of 256 rounds for shrinkage and the bound on the passes used the round's number, which counts empty rounds.

**Fix.** The divisor is the fourth power, so all later passes count for a third of the first. It ends at 1,000, or a delta would vanish in rounding.
The round's number comes from `rounds - remaining_rounds`, which every task has had since 0.4.0; no plan changes.

One seed through a real cluster: pythia-14m, 3 members, 320 rounds of 256 tokens, a pass in about 55 rounds. The divisor had no upper limit.

| Divisor | Validation loss at round 60; 100; 160; 320 | Test loss, from 4.841 |
| --- | --- | --- |
| Passes | 3.957; 4.033; 4.065; 4.166 | 4.556 |
| Square (failed) | 3.958; 3.991; 3.970; 3.992 | 4.332 |
| Cube (failed) | 3.959; 3.965; 3.940; 3.942 | 4.257 |
| **Fourth power** | 3.961; 3.951; 3.933; 3.933 | 4.229 |

The cube looked level and was tried first, but with real trainers the loss still rose by 0.003 (standard error 0.001). The fourth power is the mildest rule whose curve never rose.
With it, the original case gains 0.673, 0.672 and 0.673 at versions 75, 113 and 151.

**Cost.** One seed each; differences below 0.002 mean nothing.

| Workload, pythia-14m | Test loss before | After |
| --- | --- | --- |
| `quick` with 40 members for 1,610 s, where no data repeats; before is 0.4.0, and after had the cube | 3.718 (validation 3.776) | 3.720 (3.775) |
| 7 members whose sizes span 40 times, 60 rounds on 510 texts of 1,000 characters | 3.598 (3.709) | 3.616 (3.687) |
| Clause classification, 8 such members, 40 rounds, 2.6 passes on average | 1.913 (1.833) | **2.042** (2.003) |

Classification gains from several passes, and loses 4% of its improvement. That [was later fixed](bugs-training.md#the-rule-for-repeated-data-cost-a-classifier-its-later-passes). The five other CUAD workloads were not run again.
The bounds follow the median member, so once most members repeat their data, the others are clipped more than before; that was not measured by itself.

The [data weight](repeated-data.md#most-members-repeat-their-data) has replaced this divisor.

**Test.** `test_round_number_omits_empty_rounds`.

## The API accepted mixed precision that it promises to refuse

**How it showed.** Under `accelerate launch --mixed_precision bf16` or `torch.autocast`, members trained 0.09 nats away from the export.
With `bf16_full_eval`, a Trainer's model ended in bfloat16.

**Cause.** Only the Trainer's arguments were read. An evaluation outside `Trainer.train` casts the whole model.

**Fix.** A hook records the autocast dtype of the training passes, and it is measured before the first submission. The two evaluation flags are turned off.

**Cost.** Such a member is refused after one round of training, and has by then reported the base model's loss.

**Open.** TF32 is not measured. The CPU here kept float32 accuracy with `set_float32_matmul_precision("medium")`, so it could not be shown.

**Tests.** `test_autocast_that_changes_the_predictions_is_refused` and `test_16_bit_evaluation_does_not_round_the_model`.

## Trainers of 0.2.0 and 0.3.0 diverged under upgraded coordinators

**How it showed.** After the documented upgrade order, the held-out loss rose above the base model's, and the run paused itself.

**Cause.** Release 0.4.0 changed `local_divergence` from a set point to a guard and dropped two limits, without a new protocol level.

**Fix.** The requests of 0.4.0 and 0.3.0 state the same level, so the coordinators cannot refuse by it. But the agents of 0.2.0 and 0.3.0 refuse a
trainer below the view's `protocol_level`, with a message that names the upgrade, and later agents ignore that field. It is now 3. An upgraded leader
opens no round while a coordinator of those releases may still serve views, which also deletes the code that planned for them.

Refusing by the update's header was rejected. Only the old agents fill in the cycle time, but the protocol allows it to any client.

**Cost.** A cluster of 0.2.0 or 0.3.0 trains no round until its coordinators, and enough members for a round, are upgraded. The Python package of those releases
beside a newer agent that is run separately is not recognized; one wheel installs both.

**Test.** `TestNoRoundIsPlannedWhileAReplicaMayDropFieldsOfThePlan`, and `TestRunOfEachReleaseFinishesAfterARollingUpgrade`, which now also trains through an upgrade from 0.4.0, and no longer skips in CI.

**Independent check.** The script that showed the bug now ends with a set-up error, because it takes any exit of the trainer for one. Another independent model
judged the script wrong on that point: its own report accepts a refusal as a fix. With pythia-14m and one member, the 0.3.0 trainer exited in round 4, the first after
the upgrade, with "needs protocol level 3 ...; upgrade the sparsemerge Python package". With the member upgraded too, the same run reached version 22, and its loss
fell from 5.375 to 5.210. The released agent's message blames the run's coordinate map, privacy or objective; its remedy is right.

## Packed labels on the prompts passed for a `completion` run

**How it showed.** A Trainer with a packing collator and labels on every token took part in the run.

**Cause.** One ignored label counted as a prompt, but collators ignore the first token and the padding.

**Fix.** A prompt needs two distinct tokens outside the padding.

**Cost.** A first batch whose prompts all have a single token is refused.

**Test.** `test_completion_objective_does_not_take_padding_or_the_first_token_for_a_prompt`.

## TF32 could not be disabled after the precision check

**Found by** an independent model that checked the [measurement of TF32](bugs-training.md#tf32-was-not-measured-and-a-full-gpu-meant-training-on-the-cpu) before its release.

**How it showed.** After the check, `torch.backends.fp32_precision = "ieee"` left TF32 on, so a caller who followed the refusal's advice in the same process was refused again.
After `allow_tf32 = False`, `torch.get_float32_matmul_precision()` raised an error.

**Cause.** The check restored an inherited precision as each backend's own, and a setting for CUDA also for the CPU.

**Fix.** Each backend gets its earlier precision back, and inherits it if it can.

**Test.** `test_caller_can_disable_tf32_after_the_precision_check`.

## A task's `gain` omitted the annealing

**How it showed.** Every task stated 4, while the applied factor fell to 0.67.

**Cause.** The task copied the plan's gain.

**Fix.** It states the product.

**Test.** `TestTaskStatesTheGainThatIsApplied`.

## TF32 was not measured, and a full GPU meant training on the CPU

**How it showed.** Only with simulated faults, because no GPU was available: a layer that rounds unless the matmul precision is "highest", and an allocation that fails.

**Cause.** The precision check skipped float32 models, and its reference pass used the caller's matmul precision. `--device auto` treated a lack of memory like a missing GPU.

**Fix.** The reference pass uses exact products, and a reduced precision is measured like a 16-bit dtype. A full GPU is an error that names `--device cpu`.

**Not done.** A Trainer's `DataParallel` needs two GPUs. Reading the code showed no fault: each replica copies the coordinate map to its device.

**Tests.** `test_rounded_float32_products_that_change_the_predictions_are_refused` and `test_full_gpu_is_not_replaced_by_the_cpu`.

## A trainer without `--follow` joined another run

**How it showed.** A trainer that was started for a private run joined a replacement without privacy that came during its scan. After a withdrawal, or
a restart by its service, it joined the next run.

**Cause.** Its run was a local variable, which was set after the scan, and not compared after a withdrawal.

**Fix.** `joined-run.json` stores the first run that a start sees, also during the scan, and whether the member has trained in it. `RunSelection`
alone decides what follows a replacement, and `iterate_rounds` refuses any other run than the one that it chose. Only a start after the delivery of
the result chooses anew. A boot starts a service again too, so the unit passes `--resume`.

**Rejected.** An exit code that the unit does not restart: it covers neither a crash nor installed units. Detecting systemd by `INVOCATION_ID`, which
terminals inherit.

**Cost.** After a trainer was stopped in one run, the first start in the next only delivers the old result. A refusal lasts until the file is deleted.

**Test.** `test_trainer_lifecycle.py`.

## A restarted Trainer repeated and skipped rows

**Found by** two independent models that tested the trainer.

**How it showed.** With `group_by_length` or `use_seedable_sampler=False`, an interrupted second epoch had 69 to 83 distinct rows of 96.

**Cause.** These samplers ignore `set_epoch` and draw from the global generator.

**Fix.** That generator is seeded from the Trainer's seed and the epoch while the first batch is fetched. Several processes were not tested.

**Test.** `test_restart_in_a_later_epoch_continues_the_order_of_an_unseeded_sampler`.

## A withdrawal inflated the pass count

**How it showed.** After 0.55 passes and the exclusion of 5,400 of 6,000 contracts, three rounds changed the adapter by 1.9 instead of 35.7.

**Cause.** The passages of all earlier rounds were divided by the current corpus's size, and multiplied by the current number of processes.

**Fix.** Each round adds its own share to `pass_count` in `training.json`. A record without that field is converted once.

**Test.** `test_passes_over_a_larger_corpus_are_not_counted_again`.

## After a withdrawal, the trainer held two base models

**How it showed.** With a base model of 135M parameters, the removal of one contract raised the trainer's anonymous memory from 1,500 to 2,295 MiB, where it stayed.
By calculation, two 7B models do not fit the 24 GB GPU of the sizing guide.

**Cause.** The trainer loads a new model after a withdrawal. The threads that poll for the next task and version live for up to 20 s longer, and referred to
the old model through `needs_version`. It therefore survived the one `gc.collect()`, and its reference cycles kept it afterwards.

**Fix.** A closed `Pipeline` and a stopped `Prefetcher` drop that callback. The same case now rises from 1,481 to 1,511 MiB.

**Regression.** An independent model that checked the fix got a bare `AssertionError` from a round whose iterator was closed. That is now a clear error, as `test_round_of_a_closed_iterator_is_refused` shows.

**Test.** `test_previous_model_is_freed_before_the_next_is_loaded`.
