# A short `run continue` ended worse than its start

- **Found by** the [acceptance runs](paired-evaluation.md) of release 0.6.0, in which no refresh delivered a gain.
- **Cause:** the planned change rises as a run gets shorter, and ignored that the start was trained. A refresh of 10 rounds took 1.4 times the steps of the 40 before it. Annealing over 10 rounds cannot average that noise away.
- **Fix:** the specification counts the earlier rounds E, and a run of R rounds multiplies its annealing by `(R / (E + R))^0.7`, at least 0.1. A first run has E = 0, and is unchanged.
- **Tests:** `TestContinuedRunTakesSmallerStepsTheShorterItIs`, `TestContinuedRunsTakeSmallerStepsUntilTheObjectiveChanges`.

All runs had six `sparsemerge-train --follow` processes and a real coordinator, on five loaded cores. Each member got as many new contracts before a refresh as it had at first. Test losses are of the
last version, through PEFT, on 128 tokens of each of 96 to 160 other contracts. Each figure is one run.

## The cause

pythia-14m went from 4.247 to 3.918 in 40 rounds of up to two steps. A patched coordinator multiplied the planned change of each refresh from that version. Bold results were rejected.

| Rounds | Factor 1 | 0.45 or 0.5 | 0.2 to 0.3 | 0.1 | The rule's factor |
| --- | --- | --- | --- | --- | --- |
| 4 | **3.929** | | 3.914 | 3.916 | 0.19 |
| 10 | **3.934** | 3.907 | 3.908 | 3.910 | 0.32 |
| 40 | 3.891 | 3.869 | 3.873 | | 0.62 |

The optimum is flat, and too small a step costs far less than too large a one. The exponent lies between 1, which makes the refresh the tail of one long annealed run, and 0.5, which suits a random walk.

## The fix, on other draws of contracts

*Full steps* is `run create` from the first run's export, which has the steps that `run continue` had. Bold results were rejected.

| Model | Base | First run | Refresh | A second refresh | Full steps |
| --- | --- | --- | --- | --- | --- |
| pythia-14m; 40 rounds, then 10 | 4.233 | 3.906 | 3.892 | 3.881 | **3.921** |
| The same without a coordinate map | 4.233 | 3.937 | 3.932 | | **3.947** |
| SmolLM2-135M-Instruct; 30 rounds, then 12 | 3.212 | 3.000 | 2.984 | | 3.012 |

The last model's refresh lowered the held-out loss of all six members, by 0.015 to 0.028. With full steps it fell for four of them, so they accepted a version whose test loss is 0.012 higher.

**Limits.** Rounds stand for the amount of training, so a continuation with many more members gets smaller steps than it could use. Private runs keep full steps, because nothing was measured for them.
The minimum of 0.1 is a judgment: no long series of refreshes was run.
