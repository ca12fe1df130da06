# A trainer whose step exceeds a blocking round is never saved

**Found by** a developer of pipelined rounds, who narrowed the definition of a live member instead.

**How it showed.** With real agents and `overlap = false`, each delta of the slower of two trainers arrived after its round, and none caused an update.

**Cause.** The agent takes an update from the residual alone only in pipelined rounds.

**Failed attempt.** It also did so in a blocking round, after two missed rounds, if the residual held an unsent delta. That saved the trainer, and was undone
after independent models had tested it:

- With `local_steps` and `quorum_percent = 30`, punctual members miss two rounds in a row, and their residuals filled rounds without training. Each of 12 real agents accepted 5 deltas in
  10 rounds, against 10 with 0.4.0. Waiting for a missed reservation and for the round's planned end corrected only this.
- In a private run, such a round has no entry in the privacy ledger. The trainer took that for a rollback, and never trained again.
- Under load, `TestAgentKilledAtEveryDurableStepConservesMass` failed. Its check assumes that the outbox stays empty without a delta.

**Test.** `TestTrainerWhoseStepExceedsABlockingRoundIsSaved` is expected to fail.

**Second reader.** An independent model found that the test now asks only for one saved update in 10 rounds, which is the promise and suits an expected failure; after a fix it should again require a second one.

**Fixed** later; see [round-length.md](round-length.md#steps-that-outlast-a-blocking-round).
