"""The same workload on Flower's deprecated start_server and start_client, which send one gRPC message per adapter.

Usage: python -m dense_fedavg.deprecated server ADDRESS WORKLOAD_PATH, or client ADDRESS MEMBER_INDEX.
"""

import sys

from flwr.client import NumPyClient, start_client
from flwr.common import NDArrays, Scalar, ndarrays_to_parameters
from flwr.server import ServerConfig, SimpleClientManager, start_server
from flwr.server.strategy import FedAvg

from dense_fedavg.workload import Workload, get_member_offset, read_workload


class OffsetClient(NumPyClient):
    """Returns the received adapter plus the member's offset."""

    def __init__(self, member_index: int) -> None:
        self.offset = get_member_offset(member_index)

    def fit(self, parameters: NDArrays, config: dict[str, Scalar]) -> tuple[NDArrays, int, dict[str, Scalar]]:
        for tensor in parameters:
            tensor += self.offset
        return parameters, 1, {}


def run_server(address: str, workload: Workload) -> None:
    """Run FedAvg. Version 0 is recorded once all members are connected, so that start-up is not timed."""
    parameters = ndarrays_to_parameters(list(workload.create_adapter().values()))
    initial_tensor = next(iter(workload.create_adapter().values()))
    client_manager = SimpleClientManager()

    def record_version(version: int, tensors: NDArrays, _: dict[str, Scalar]) -> None:
        client_manager.wait_for(workload.member_count)
        workload.record_version(version, tensors[0], initial_tensor)

    strategy = FedAvg(
        fraction_evaluate=0.0,
        initial_parameters=parameters,
        evaluate_fn=record_version,
        fit_metrics_aggregation_fn=lambda replies: {**workload.check_reply_count(len(replies))},
    )
    config = ServerConfig(num_rounds=workload.round_count)
    start_server(server_address=address, config=config, strategy=strategy, client_manager=client_manager)


if __name__ == "__main__":
    role, address, argument = sys.argv[1:]
    if role == "server":
        run_server(address, read_workload(argument))
    else:
        start_client(server_address=address, client=OffsetClient(int(argument)).to_client(), insecure=True)
