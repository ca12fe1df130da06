"""The settings of one simulated run."""

from dataclasses import dataclass


@dataclass(frozen=True)
class Experiment:
    """Every option that was tried, with the starting recipe as the default.

    The options that are off gained nothing, except delta_limit and a negative lag. journal/learning-ideas.md has the
    result of each; turn one on to repeat it on another model or workload.
    """

    # Workload.
    members: int = 200
    rounds: int = 40
    rank: int = 32
    local_steps: int = 8  # of the fastest member
    compute_spread: float = 4.0
    batch_size: int = 1
    sequence_length: int = 64
    seed: int = 0

    # Shared by all arms.
    dense: bool = False  # float32 averaging over all members in every round
    learning_rate: float = 1e-3
    beta1: float = 0.8
    gain: float = 16.0  # the server step of a dense arm
    anneal_fraction: float = 0.4
    warmup_rounds: int = 0
    momentum: float = 0.0  # server Nesterov momentum (DiLoCo)
    delta_limit: float = 0.0  # largest root mean square of a published delta, before annealing
    lag: float = 0.0  # training starts at version - lag * (version - moving average of the versions)
    lag_decay: float = 0.7
    delay: float = 0.0  # fraction of the local steps that are taken before the newest delta has arrived
    weight_power: float = 1.0

    # Sparse arm.
    quorum: float = 0.6
    density: float = 0.0115
    decay: float = 0.9
    step_ahead: float = 0.6
    step_ratio: float = 2.0
    norm_bound_ratio: float = 1.5
    entry_bound_ratio: float = 4.0
    local_momentum: float = 0.0  # members filter their deltas before the residual
    normalize_power: float = 0.0  # divides a member's delta by its relative step count to this power
    balance_tensors: bool = False  # selects relative to each tensor's root mean square
    importance_power: float = 0.0  # selects by |residual| times the recent size of the published deltas to this power
    anneal_residual: bool = False  # annealing also shrinks what already waits in the residual
    overshoot: float = 1.0  # the residual loses overshoot times the sent values
    common_decay: float = 0.0  # the residual loses this fraction of the published delta

    coherence_limit: float = 0.0  # scales a sum down whose norm exceeds this multiple of that of independent updates

    # Hostile members.
    attack: str = ""  # flip, noise or wide_spike
    hostile_fraction: float = 0.1
    attack_round: int = 0
    record_scores: bool = False

    delta_directory: str = ""  # receives the integer sums of each evaluated round
