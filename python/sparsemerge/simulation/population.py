"""Assigns data, speeds and roles to the simulated members."""

import dataclasses

import numpy as np

from sparsemerge.errors import SparsemergeError
from sparsemerge.simulation.dataset import Examples
from sparsemerge.simulation.options import SimulationOptions

LARGEST_CONTRACT_COUNT = 2_000_000


@dataclasses.dataclass(frozen=True)
class SimulatedMember:
    """One member. `rows` are its training examples, and `contract_count` its weight in proportion to them."""

    index: int
    rows: range
    contract_count: int
    speed: float
    step_count: int
    is_hostile: bool
    shift_rounds: int = 0

    @property
    def name(self) -> str:
        return f"member-{self.index:04d}"

    def is_away(self, round_number: int) -> bool:
        """A member with `shift_rounds` leaves after round 1, which opens only with every member."""
        return self.shift_rounds > 0 and round_number > 1 and (round_number - 2) // self.shift_rounds % 2 == 0


def create_members(options: SimulationOptions, example_count: int) -> list[SimulatedMember]:
    """Cuts the examples, which are ordered by contract type, into consecutive ranges of log-uniform sizes."""
    generator = np.random.default_rng(options.seed)
    exponents = np.linspace(-1, 0, options.members) if options.members > 1 else np.zeros(1)
    sizes = options.size_spread ** generator.permutation(exponents)
    speeds = options.compute_spread ** generator.permutation(exponents)
    if options.slow_large_members:
        speeds[np.argsort(-sizes)] = options.compute_spread**exponents
    role_order = generator.permutation(options.members)
    hostile_indices = set(role_order[: round(options.hostile * options.members)])
    shift_indices = set(role_order[::-1][: round(options.away * options.members)])  # The same for any --hostile.
    boundaries = np.round(np.append(0, sizes.cumsum()) / sizes.sum() * example_count).astype(int)
    if np.diff(boundaries).min() < 1:
        raise SparsemergeError(
            f"{example_count} training sequences leave the smallest of {options.members} members without data; "
            "add contracts, or lower --members, --size-spread or --sequence-length"
        )
    return [
        SimulatedMember(
            index=index,
            rows=range(boundaries[index], boundaries[index + 1]),
            contract_count=max(1, round(sizes[index] * LARGEST_CONTRACT_COUNT)),
            speed=float(speeds[index]),
            step_count=max(1, round(speeds[index] * options.local_steps)),
            is_hostile=index in hostile_indices,
            shift_rounds=options.shift_rounds if index in shift_indices else 0,
        )
        for index in range(options.members)
    ]


def compute_held_out_weights(member: SimulatedMember, train: Examples, held_out: Examples) -> np.ndarray:
    """Returns each held-out example's weight in the loss on the member's own held-out contracts.

    Each training example is represented by the held-out contract with the closest position, which has the same
    type whenever that type has a held-out contract.
    """
    positions, contract_indices, example_counts = np.unique(held_out.positions, return_inverse=True, return_counts=True)
    own_positions = train.positions[member.rows.start : member.rows.stop]
    closest_indices = np.searchsorted((positions[:-1] + positions[1:]) // 2, own_positions)
    contract_weights = np.bincount(closest_indices, minlength=len(positions)) / len(member.rows)
    return (contract_weights / example_counts)[contract_indices]


def compute_member_losses(
    members: list[SimulatedMember], train: Examples, held_out: Examples, losses: np.ndarray
) -> np.ndarray:
    """Returns each member's loss on its own held-out contracts, given the loss of each held-out example."""
    return np.array([compute_held_out_weights(member, train, held_out) @ losses for member in members])
