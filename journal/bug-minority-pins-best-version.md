# Beside a private member, one false reporter could discard a run

**Found by** an independent model that checked the [rule for public losses](bug-public-loss-discards-ordinary-run.md) before its release.

**How it showed.** Of three real agents, one reported losses on public text and one a slight false rise. Both honest losses fell up to version 7, and version 8
was damaged. `export` gave version 0.

**Cause.** While most voters reported held-out losses, only those moved the best version. Half of them can be a minority of all voters.

**Fix.** A version at which the loss of most evaluators did not rise at all is always the best. The held-out losses decide alone only failing that.

**Limit.** If the public losses rise while the held-out ones fall, the honest members disagree, and half of the held-out reports still keep the best version early.

**Test.** The case "false held-out majority" of `TestPublicLossesOfAnOrdinaryRunShowOnlySevereDamage`. Its case "public minority" had required that two members of five
hold the best version against three falling losses. The public losses now drift upwards there.

**Second reader.** An independent model found that the old case "public minority" was wrong, because it let a minority choose the best version, and kept its input as "falling public minority" with the correct version.
