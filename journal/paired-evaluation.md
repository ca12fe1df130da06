# The result follows from a paired evaluation, or is undecided

**Problem.** The [running tally](result-votes.md) of 0.5.0 had to deliver some version, so it needed a rule for each way in which reports can be
missing: provisional baselines, deficits, a second denominator, a confirmed version and six timeouts. It still delivered wrong versions. After
`run continue`, with 4 of 8 trainers stopped, it delivered version 3, which all three reporters had found 0.2 nats worse than version 0.
Two of five silent members, one rise and two gains gave the last version, and the mirrored reports gave version 0, although no rule can tell
which side is false. The tally also ran in the state machine, so each correction needed a new format, and a restore could compute another result.

**Decision.** The cluster stores each member's losses on its newest sample and nothing derived from them. `learning/comparison` is a pure function of
those, the leader commits its outcome, and the outcome may be `undecided`. A member that lacks the start or the best version downloads it.
[docs/runs.md](../docs/runs.md#the-result-of-a-run) states the rule. The report of 0.5.0 is kept as the message, one per version, because its
`base_loss` already identifies the sample. A trainer of that release therefore still votes if it has evaluated version 0.

These options were decided by counterexample, not by measurement:

| Option | Why it was not taken |
| --- | --- |
| One report with all candidates, at the end of the run | No pause and no best version during the run, and each member downloads two more versions: over 8 minutes at 40M parameters and 5 Mbit/s. |
| Rank versions by the improvement that most voters reach | Members' improvements differ more than versions do, so a minority can move each version's quantile, and select one that all honest members find worse. |
| Each member approves what is near its own lowest loss | The minimum of a noisy series is biased, so no version of a plateau has a majority. |
| Only members that evaluated exactly the best version vote | Members evaluate at different intervals. If 55% have that version, the next best needs nine in ten of them, and the best version stalls. |
| The base model's loss stands for version 0 of a new adapter | A member on a new sample then has a start but no best version, and accepts a version that has lost most of the gain. |
| Both outcomes need more than half | An even split with every vote in would be undecided. Half is no minority, so half suffice to keep the best version. |
| A loss on public text votes in any run, with a tolerance of 25% | It is not evidence on contracts, and needed its own denominator. |
| A run that nobody evaluates delivers its last version | It is the largest case of missing evidence. `export --last` costs the operator one flag. |
| `undecided` is final | Nothing has been delivered, so a later majority contradicts nobody. This makes every timeout harmless, and the replicas' records of last polls and outages could be deleted. |

**The pause.** Any rule that counts a majority lets almost half of the voters pause a run with one unlucky honest member, unless the tolerance is
far above the noise. Pauses in 200 plateaus of 40 versions, with the noise of the [run with 400 members](loss-regression.md), where just under half of the
voters report a rise at every version. One seed. Without false reports, only the first row paused: 24 times, with 3 voters.

| Tolerance, of the base loss | 3 voters | 7 | 13 | 51 | 101 | 401 |
| --- | --- | --- | --- | --- | --- | --- |
| 1% | 145 | 125 | 129 | 179 | 196 | 200 |
| 2% | 1 | 1 | 5 | 7 | 7 | 27 |
| 3% | 0 | 0 | 0 | 0 | 0 | 1 |
| **4%** | 0 | 0 | 0 | 0 | 0 | 0 |

**A wrong guess** was that 2%, three times in a row, is safe, because it is almost three deviations of a difference. But the best version is selected for
its low losses, so the honest members' references are lucky ones, and all three comparisons share them.

**A second wrong guess** was that newcomers need no download during a run while most voters have the start and the best version. That majority includes
the hostile voters. They reject every version, the honest ones with the scores are no majority, and the best version stays where it was.
The table counts 400 seeded runs with joins, changes of samples, a hostile minority and then damage (`policy/selection_property_test.go`).

| A member without those scores is asked | No pause | Over 16 healthy versions discarded | A damaged version is the best |
| --- | --- | --- | --- |
| Only while most voters lack them | 25 | 31 | 6 |
| Always | 0 | 0 | 0 |
| **Also once the best version lags by more than 8** | 0 | 0 | 0 |

**Costs.**
- The run with 400 members, whose loss rose by up to 2%, no longer pauses. It warns at versions 17 to 19, and its result is version 13. The tally paused at 19 and chose 14.
  A missed pause costs training time, but not the result.
- Only 265 of those 400 members had evaluated version 0, so a new best version needed three quarters of them. It lagged by up to four versions.
- Members that never evaluate count against both outcomes. A run in which they are half, or in which they are a large minority and the others disagree, is undecided.
- If most voters lose contact for over 15 s at the end, the others are told `undecided`, and get the adapter only with `--follow` or at their next start. The tally waited until the deadline.
- Version 0 is retained for the whole run.
- A private run is still decided on one short public text. Damage below 2% against the best version is delivered, though none against the start.

**Time.** The leader repeats the selection after each burst of reports. With 16 open versions and no new best one, the fastest of 30 calls took 0.4 ms
for 400 voters and 11 ms for 4,000, on a loaded machine.

**Upgrade.** A stored run keeps the version that 0.5.0 would export, an active one until its next round. Its best version becomes the start, because version 0
may be deleted, and its members' baselines become their losses of that version.

## Eight real trainers with an instruction-tuned model

Eight `sparsemerge-train --follow` processes, with one CPU thread each, trained SmolLM2-135M-Instruct (rank 32, 4 sequences of 256 tokens) on 22 to 120 CUAD contracts each.
Three `run continue` followed the first run, with `deadline_seconds` 40 and a number of rounds. The other settings were the defaults, and each run was made once.
The test loss is that of one 256-token passage from each of 50 other contracts, in float32 through PEFT. The counts are answers that end within 200 tokens,
of 16 one-sentence drafting prompts and of 16 other prompts, none of them rehearsed.

| Run | Trainers | Result |
| --- | --- | --- |
| 1: 10 minutes, 36 rounds | All | Version 36 |
| 2: 20 rounds | 4 stopped after 8 rounds | Undecided: `export` refused, and no member's adapter changed. Within a minute of the restart of the 4, version 22 was rejected, and the result was the start |
| 3: stopped at version 7 | 4 stopped after 4 rounds | Undecided. `run continue` took 38 s, and began at the start |
| 4: 6 rounds | The 4 restarted during the run | Version 6 was rejected, and the result was the start |

| Adapter | Test loss | Ended, greedy | Ended, temperature 0.7 |
| --- | --- | --- | --- |
| None | 3.026 | 15 and 15 | 16 and 15 |
| The result of runs 1, 2 and 4, from `export` and from each member | 2.733 | 13 and 15 | 15 and 16 |
| The rejected version 22 of run 2 | 2.705 | 13 and 16 | 14 and 16 |

No delivered adapter had a higher loss than its run's start. The eight members' files were identical, and within 8e-6 of the export. No weight was limited.
The first run added two greedy answers that repeat a phrase without end, which `damage` does not detect.

**A small gain was discarded.** Version 22 was better than its start by 0.028, and by 0.014 on a second passage of each contract (standard errors 0.007), but five members found it
worse, by 0.004 to 0.054. One CPU thread evaluates about 700 tokens of this model, and the difference varies by 0.05 between passages. So eight such members cannot
resolve 0.02 nats, in either direction. Version 6 of run 4 was worse by 0.045 (standard error 0.007), and all eight rejected it.

**Evaluations are rare on a CPU.** They take at most 2% of the time, so the best version of run 1 stayed version 1 until its end. A rejection would have discarded the whole run.

**Damage.** With the rehearsal disabled, six trainers took a two-layer chat model from a test loss of 9.28 to 5.90, and from 16 ended answers to 0. The run paused itself at version 7.
`export` and the members delivered version 1, which ends 16.

## The size of a member's sample

A member now evaluates 4,096 tokens on any machine, and a slow one evaluates fewer versions. The rule that sized the sample by the processor is deleted.
Two adapters of SmolLM2-135M-Instruct differed by 0.019 on 200 passages of 25 contracts, with a deviation of 0.076 between passages. Resampling those gives the chance to misjudge 0.02 nats:

| Sample | One member | At least half of eight |
| --- | --- | --- |
| 2 passages, as one thread had | 0.36 | 0.32 |
| 16 passages of 2 contracts | 0.21 | 0.056 |
| **16 passages of 25 contracts** | 0.12 | 0.013 |

**Abstention was not built.** A missing vote counts against both outcomes, so members that abstain within their standard error would leave every small change undecided,
although their majority is usually right. A minimum sample would also silence a small member about a change of 0.3 nats.

The run of eight trainers was repeated with this sample and an early form of the [rehearsal against loops](preserving-answers.md#loops), once, on an overloaded machine.

| Run | Trainers | Median held-out loss | Result |
| --- | --- | --- | --- |
| 1: 24 rounds | All | 2.956 to 2.709, lower for all eight | Version 24. Its test loss is 2.671, from 2.953, and it ends 15 of 16 drafts |
| 2: `run continue`, 14 rounds | 2 killed and 2 stopped at version 7, and restarted after the end | 2.709 to 2.785, higher for all eight | The start, decided by the four that remained |

All members had identical files after each run. **The refresh again gained nothing.** It restarts with full steps, and had only a few of them per member to anneal.

## The acceptance run with the final rehearsal

The same procedure, once, at `1db21a8e`, before the finer preconditioner. Eight trainers with one thread each shared about five cores, and for part of run 1 less than one, so 5 of its 35 rounds were empty
and it trained only 97,000 tokens. Each had 23 to 72 contracts, and got a third more before the refresh. `deadline_seconds` was 90 and then 40; the other settings were the defaults.
The test loss is on the middle 256 tokens of 50 other contracts, in float32 through PEFT. Counts are answers that end within 200 tokens, greedy and at temperature 0.7.
The *other form* is "I need one sentence about ... for our supplier agreement", which no earlier run had used.

| Adapter | Test loss | 16 drafts | 16 of the other form | Members' decision |
| --- | --- | --- | --- | --- |
| None | 3.107 | 15, 14 | 16, 16 | |
| Run 1: 30 rounds | 2.846 | 15, 15 | 16, 16 | Accepted. The held-out loss fell for all eight, by 0.09 to 0.33 |
| The last version of run 2: `run continue`, 16 rounds, 2 trainers killed and 2 stopped after 7 | 2.892 | 9, 13 | 15, 16 | Rejected by the four that remained, for its loss and for a damage of 1.30 |

Run 2 delivered its start. The eight members' files were identical after each run, also those of the four that restarted after the end, and within 4e-6 of the export.
No weight was limited, and no member lost its state. **The check found real damage:** the rejected version ended 9 drafts.

**The refresh gained nothing for the third time,** now with new contracts too. Its members trained 35,000 tokens in all, while the planned change rises as a run gets shorter.
A long refresh, and one with a lower `learning.gain`, were not tried.
