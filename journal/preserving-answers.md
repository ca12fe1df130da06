# Preserving the answers of an instruction-tuned model

**Problem.** After minutes on contracts, SmolLM2-135M-Instruct no longer ended one-sentence drafts, while its loss improved.
The goal: 15 of 16 answers end within 200 tokens, also on unseen prompts, with 0.95 of the loss improvement.

## Runs

Each row is one run of four real trainers on CUAD: rank 32, 30 rounds of one step of 4 x 256 tokens, the last version. *Drafts* are 16 prompts of one
form ("Draft a one-sentence ... clause for a contract."), whose form and subjects the package's prompts omit. *Others* are 16 unrelated ones. Both are
model-written, and both were seen while choosing among the rows. Counts are greedy, then at temperature 0.7. *Damage* is the released measure.

| Run | Test loss | Divergence | Added end loss | Drafts | Others | Of 64 | Damage |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Base model | 2.979 | 0 | 0 | 15, 16 | 16, 16 | 63 | 0 |
| 0.5.0 | 2.691 | 0.56 | 0.83 | 8, 6 | 6, 9 | 29 | 3.30 |
| The same adapter times 0.5 | 2.638 | 0.16 | 0.30 | 11, 13 | 13, 16 | 53 | 0.85 |
| Rehearsal alone | 2.693 | 0.38 | 0.10 | 15, 12 | 11, 12 | 50 | 1.17 |
| The same adapter times 0.6 | 2.628 | 0.15 | 0.04 | 14, 16 | 15, 16 | 61 | 0.51 |
| Rehearsal, and shrinkage above 0.1 | 2.643 | 0.11 | 0.09 | 14, 16 | 14, 14 | 58 | 0.42 |
| The same, with a map that is calibrated on half conversations | 2.634 | 0.11 | 0.14 | 15, 15 | 14, 15 | 59 | 0.57 |
| Shrinkage above 0.05, greedy conversations | 2.667 | 0.08 | 0.11 | 9, 15 | 14, 16 | 54 | 0.29 |
| **Shrinkage above 0.05, sampled conversations, openings** | 2.666 | 0.08 | 0.05 | 15, 16 | 16, 15 | 62 | 0.23 |
| **The same, repeated** | 2.679 | 0.07 | 0.03 | 11, 15 | 14, 16 | 56 | 0.28 |
| The same code without conversations | 2.686 | 0.55 | 0.59 | 3, 3 | 8, 9 | 23 | 2.63 |

The last four rows also have later changes to the recipe. A third run of the released design, with eight trainers, 36 rounds and other unseen prompts, gave 13, 15 and 15, 16.

That met the goal for the loss (1.02 and 1.07 of the improvement) and at temperature 0.7, and missed it for greedy decoding: 15, 11 and 13 drafts.
The drafts share one form, so they tend to fail together, and the effect of the openings is within that noise. Halving the divergence from 0.15 did not help.

## Loops

**The base model is no target in a loop.** It loops in a quarter of its own greedy answers to the package's drafting prompts, and once a phrase has repeated it
continues that phrase. Those answers had been discarded. They are now rehearsed, with a lower logit for each token that would complete a repeated sequence.
All answers are now greedy, so the operator generates no more than before: 367 end, and 70 are loops.

Counts are greedy answers in bfloat16 that end within 200 tokens. *Tuning* is four forms of 16 drafting prompts, the drafts first. *Unseen* is two other forms and 16 unrelated
prompts, which chose nothing. The loss is on 25 other contracts. One run each.

| Adapter | Tuning | Of 64 | Unseen, of 48 | Loss |
| --- | --- | --- | --- | --- |
| None | 15, 14, 12, 14 | 55 | 47 | 2.926 |
| None, after 20 steps on loops; sequences of 4 tokens, penalty 4 | 15, 14, 14, 16 | 59 | | 2.927 |
| The same on answers that were generated without repeated sequences | 15, 14, 13, 15 | 57 | | 2.926 |
| The earlier design: four trainers, 30 rounds | 12, 11, 6, 14 | 43 | 48 | 2.613 |
| That adapter after 30 steps on loops; 4 tokens, penalty 8 | 15, 15, 14, 16 | 60 | | 2.619 |
| The same; 3 tokens, penalty 4 | 16, 16, 14, 16 | 62 | | 2.620 |
| In a run, in half of the rounds; 3 tokens, penalty 4; eight trainers, 75 steps in all | 15, 16, 11, 14 | 56 | 47 | 2.643 |
| **In every round; 3 tokens, penalty 6; four trainers, 30 rounds** | 16, 16, 12, 13 | 57 | 47 | 2.593 |

The goal holds for the drafts and the unseen prompts, with 1.06 of the earlier design's improvement. It does not for two of the tuning forms, where the result equals the base model.
Most remaining failures are lists without an end. The counts depend on rounding: in another batch, the drafts of the first, fourth and last two rows were 14, 9, 15 and 16.
Repeated sequences in contracts did not become less probable: their loss was 0.337, against 0.348 with the earlier design.

**Wrong guess:** that the steps on a finished adapter predict a run. In the run of eight, the loss of repeated tokens in loops rose only from 0.43 to 0.54, against 0.89 on the finished adapter.
A step in every round with the higher penalty also reached 0.89. The two changes were not separated.

**The check.** Teacher forcing gave 0.2 to the adapter with 43 of 64. Members now also decode 32 unrehearsed drafting prompts with each exact version, and 20% more loops than the base model's are a damage of 1.
That takes 35 s on one core, so previews and the start are not decoded. With the start included, all members of a refresh stopped training together for minutes.

| Version | Damage without decoding | Added by decoding |
| --- | --- | --- |
| The earlier design, version 20 | 0.25 | 1.41 |
| The same run, version 30 | 0.20 | 0.31, **missed** |

The base model loops in 6 of the 32, so a lower threshold would reject healthy versions by chance.

## Decisions

| Question | Options | Choice |
| --- | --- | --- |
| Who writes the conversations | Each member; the operator | The operator, once. They add 0.2 MB to the run, and no member has to generate text with a large model |
| The target | The written tokens; the base model's distribution | The distribution. Its optimum is the base model, so 400 members cannot overfit a few hundred conversations. The 64 likeliest tokens are cached, so the base model runs once per conversation |
| How it enters | As a share of each batch; as a separate step | A separate step needs no access to the optimizer or the batches, so it serves the Python API and private training too |
| The damage measure | Generation; the end token's loss; that and the divergence | Both teacher-forced terms. The end token alone called "rehearsal alone" healthy |

## Wrong guesses

- **That the model forgets its end token.** That is the smaller part. Most answers that do not end repeat a phrase, such as "including, but not limited to".
- **That a tenth of conversations in the batches would do.** In a dense stand-in for the cluster, AdamW without momentum overshot on them. After 4 rounds the end token's
  loss was 0.42 without them, 1.85 with their tokens, 1.95 with the divergence, and 0.53 with the separate step. That stand-in's steps were too large, and its later rounds were discarded.
- **That more steps would remove the rest.** On the finished adapter, 40 steps lowered the divergence from 0.395 to 0.347; twice the step size gave 0.346, and four times 0.387.
  Much of it is the noise of training, which shrinkage removes, and the loss then improves too.
- **That a map calibrated on conversations would avoid the harmful directions.** The difference was within the noise, so it was removed.
- **That one step per round always suffices.** If the contracts contradict the answers directly, as in `test_rehearsal.py`, the added end loss stayed near 2 nats. A round now continues while ends are damaged.

## Not measured

Larger models, long runs and many members. With less noise, more of the divergence is real learning, so shrinkage will cost loss there; `answer_divergence` sets that trade.
Every run had one conversation per round. Larger rounds take up to eight and a loop, which by calculation is over 5% of a GPU's time; whether they need more than one is unknown.
