"""Keeps the machines of one simulation in step. They exchange only numbers and JSON, through torch.distributed."""

import datetime
import json
from typing import Any

import torch
import torch.distributed

from sparsemerge.simulation.options import SimulationOptions

COLLECTIVE_TIMEOUT = datetime.timedelta(hours=1)


class MachineGroup:
    """Collective operations. Every machine must call the same methods in the same order."""

    def __init__(self, options: SimulationOptions) -> None:
        self.index, self.count = options.machine_index, options.machine_count
        if self.count > 1:
            torch.distributed.init_process_group(
                "gloo", f"tcp://{options.rendezvous}", COLLECTIVE_TIMEOUT, world_size=self.count, rank=self.index
            )

    def close(self) -> None:
        """Closes the connections to the other machines."""
        if self.count > 1:
            torch.distributed.destroy_process_group()

    def sum_tensor(self, values: torch.Tensor) -> torch.Tensor:
        """Replaces `values` with its sum over all machines, and returns it."""
        if self.count > 1:
            torch.distributed.all_reduce(values)
        return values

    def sum_number(self, value: float) -> float:
        """Returns the sum over all machines. It is also a barrier."""
        return self.sum_tensor(torch.tensor(value, dtype=torch.float64)).item()

    def broadcast_json(self, value: Any) -> Any:
        """Returns machine 0's value. torch's own object collectives would unpickle bytes from the network."""
        return json.loads(self.broadcast_bytes(json.dumps(value).encode()))

    def broadcast_bytes(self, content: bytes) -> bytes:
        """Returns machine 0's content, which must not be empty."""
        if self.count == 1:
            return content
        byte_count = int(self.sum_number(0 if self.index else len(content)))
        buffer = bytearray(byte_count) if self.index else bytearray(content)
        torch.distributed.broadcast(torch.frombuffer(buffer, dtype=torch.uint8), 0)
        return bytes(buffer)
