# Turning screening off made a weight limit permanent

**Found by** an independent model that tested rounds with hostile members.

**How it showed.** A member still had a tenth of the weight 80 rounds after `screening=false`.

**Cause.** Only the screening lowers the evidence, and the weights read it whatever the setting.

**Fix.** The update clears the evidence, ends the automatic suspensions, and logs both.

**Test.** `TestTurningScreeningOffEndsItsLimitsAndSuspensions`.
