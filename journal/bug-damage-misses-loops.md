# `damage` can miss added loops (open)

**Found by** the [measurements of loops](preserving-answers.md#loops). The check counts loops in 32 greedy answers, and all members decode the same prompts, so their vote averages nothing.

**Attempt.** Three smoother statistics on those 32 prompts might separate the versions without more decoding. The reference is the count of loops in 96 answers to other model-written prompts.
The healthy adapters of SmolLM2-135M-Instruct are from [real runs](bug-refresh-gains-nothing.md), three of them scaled up. The looping ones are one adapter, trained for 30 steps without rehearsal, times 0.25, 0.5 and 0.75.

| | Base model | 7 healthy adapters | 3 looping adapters |
| --- | --- | --- | --- |
| Reference, of 96 | 26 | 11 to 23 | 32 to 45 |
| Loops, of 32, as the check counts | 8 | 3 to 11 | 11 to 14 |
| Probability of a new repetition in the base model's answers | 0.051 | 0.036 to 0.052 | 0.052 to 0.058 |
| Loss of the repetitions in those answers | 0.37 | 0.57 to 1.02 | 0.37 to 0.41 |
| Share of decoded tokens that repeat a sequence of four | 0.18 | 0.03 to 0.26 | 0.31 to 0.34 |

**Result: the check is unchanged.** The count and the probability overlap between the groups, so a lower threshold would have rejected a healthy result. The loss only shows whether loops were rehearsed, and cannot tell
a looping adapter from the base model. The share separates them by 0.05, but varies by 0.23 among the healthy ones; a threshold fitted to one looping adapter could discard whole runs.

No adapter of a run with the present rehearsal looped more than the base model. Different prompts for each member would let the vote average, but the operator would have to generate answers to many more.
`test_most_members_reject_a_version_that_loops_in_a_third_of_its_answers` is an expected failure. It has scripted answers, so it shows the shared sample, not a real model's loops.
