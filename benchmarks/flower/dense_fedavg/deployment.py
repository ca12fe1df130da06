"""The ServerApp and ClientApp for Flower's supported deployment runtime (SuperLink and SuperNodes)."""

import time

from flwr.app import Array, ArrayRecord, Context, Message, MetricRecord, RecordDict
from flwr.clientapp import ClientApp
from flwr.serverapp import Grid, ServerApp
from flwr.serverapp.strategy import FedAvg

from dense_fedavg.workload import get_member_offset, read_workload

server_app = ServerApp()
client_app = ClientApp()


@server_app.main()
def run_server(grid: Grid, context: Context) -> None:
    """Run FedAvg once all members are connected, so that start-up is not timed."""
    workload = read_workload(str(context.run_config["workload-path"]))
    arrays = ArrayRecord({name: Array(tensor) for name, tensor in workload.create_adapter().items()})
    first_name = next(iter(arrays))
    initial_tensor = arrays[first_name].numpy()
    while len(list(grid.get_node_ids())) < workload.member_count:
        time.sleep(0.5)
    strategy = FedAvg(
        fraction_evaluate=0.0,
        train_metrics_aggr_fn=lambda replies, _: MetricRecord({**workload.check_reply_count(len(replies))}),
    )
    strategy.start(
        grid,
        arrays,
        num_rounds=workload.round_count,
        evaluate_fn=lambda version, record: workload.record_version(
            version, record[first_name].numpy(), initial_tensor
        ),
    )


@client_app.train()
def reply_with_update(message: Message, context: Context) -> Message:
    """Return the received adapter plus the member's offset."""
    offset = get_member_offset(int(context.node_config["member-index"]))
    arrays = message.content.array_records["arrays"]
    for name, array in arrays.items():
        arrays[name] = Array(array.numpy() + offset)
    return Message(RecordDict({"arrays": arrays, "metrics": MetricRecord({"num-examples": 1})}), reply_to=message)
