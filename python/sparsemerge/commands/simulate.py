"""`sparsemerge-simulate`: trains many members through a real cluster, beside baselines."""

import argparse
import dataclasses
import json
import os
import sys

from sparsemerge.commands.entry_point import run_entry_point
from sparsemerge.simulation.options import SimulationOptions
from sparsemerge.simulation.report import format_report
from sparsemerge.simulation.runner import run_simulation


def create_parser() -> argparse.ArgumentParser:
    """Returns a parser with one flag per field of SimulationOptions."""
    parser = argparse.ArgumentParser(
        prog="sparsemerge-simulate", description="Train many members through a real cluster, beside baselines."
    )
    for field in dataclasses.fields(SimulationOptions):
        arguments = {key: value for key, value in field.metadata.items() if key != "minimum"}
        if field.default is not None and "action" not in arguments:
            arguments.update(type=type(field.default), help=f"{arguments['help']} (default: %(default)s)")
        parser.add_argument(f"--{field.name.replace('_', '-')}", default=field.default, **arguments)
    parser.add_argument("--json", action="store_true", help="print the complete report as JSON")
    return parser


def run_simulator() -> None:
    """Runs the simulation that the command line describes."""
    arguments = vars(create_parser().parse_args())
    prints_json = arguments.pop("json")
    # Forked workers can use CUDA only if this process has not initialized it. By default torch.cuda.is_available does,
    # and so does the import of bitsandbytes, which PEFT attempts if it is installed.
    os.environ["PYTORCH_NVML_BASED_CUDA_CHECK"] = "1"
    sys.modules["bitsandbytes"] = None  # type: ignore[assignment]
    report = run_simulation(SimulationOptions(**arguments))
    if report is not None:
        print(json.dumps(report) if prints_json else format_report(report))


def main() -> None:
    """The console script."""
    run_entry_point(run_simulator)


if __name__ == "__main__":
    main()
