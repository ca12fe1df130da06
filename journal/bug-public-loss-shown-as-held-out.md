# Losses on public text were shown as the held-out loss

**Found by** an independent model that tested members' trainers.

**How it showed.** With half of the members on their own `--epsilon`, `status` showed a mixture of both losses, and `export --best` gave version 6 of 32.

**Cause.** The aggregate ignored `is_public`, and [public losses held the best version back](bug-public-loss-discards-ordinary-run.md).

**Fix.** A run without privacy aggregates only held-out losses. If most of its reporters are private, it names no best version.

**Test.** `TestPublicLossesOfAnOrdinaryRunShowOnlySevereDamage`.
