# A trainer whose step exceeded a blocking round was never saved

**Found by** a developer of pipelined rounds, who narrowed the definition of a live member instead.

**How it showed.** With real agents and `overlap = false`, each delta of the slower of two trainers arrived after its round, and none caused an update.

**Cause.** The agent took an update from the residual alone only in pipelined rounds.

**Fix.** It also does so in a blocking round, after two missed rounds, if the residual holds an unsent delta. Without that last condition, a private run could use
up its rounds while nobody trains.

**Cost.** None was measured. Such a trainer is saved at most once per step, so a step of more than about eight rounds still misses the inclusion bound.

**Test.** `TestTrainerWhoseStepExceedsABlockingRoundIsSaved`.
