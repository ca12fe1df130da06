# Inclusion across a restart of the agent

**Problem.** The agent takes an update from the residual only while its trainer trains, and its evidence was a delta within ten minutes,
in the same process. A trainer with 20 s steps therefore missed 17 short rounds after a power loss. A paused run or a stopped trainer caused the same gap.
A new process also knew neither the trainer's mode nor how long it may be silent.

| Option | Flaw |
| --- | --- |
| Send whenever there is a residual | A dead trainer would take reserved slots for good, and the operator would not be warned |
| Store the time of the last delta | An outage of ten minutes brings the gap back |
| Presume a trainer for one task's duration after each start | Days later, an agent could send training on a withdrawn contract before the trainer has scanned its files |
| **Count the ten minutes from the last task, delta or start; store the mode, the task duration and the task's issue time** | A silent trainer's timeout uses the wall clock across a restart |

A member without a residual still sends nothing: before its first delta, and after a discard or a declared loss. An empty update
would count as saved, but would lower the round's mean and conceal no other update.

The independent checker then ran on one machine (seed 93001): 86 rounds, 20 server faults, 164 member faults and no violation. A pipelined and a blocking
trainer had 20 s steps, 11 restarts of their agents each, and no discards. They were saved 35 and 21 times, from 6 and 7 deltas.
