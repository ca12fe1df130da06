"""The parsed command line of a scan."""

import argparse
from pathlib import Path

from sparsemerge.commands.scan import add_scan_arguments


def create_arguments(**values):
    """Returns the defaults for the directories `data` and `member`, except for `values`."""
    parser = argparse.ArgumentParser()
    add_scan_arguments(parser)
    return argparse.Namespace(**vars(parser.parse_args(["--data=data"])) | {"directory": Path("member")} | values)
