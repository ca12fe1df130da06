"""Sends a command's download of the base model through the member's proxy."""

import contextlib
import os
import urllib.request
from pathlib import Path

from sparsemerge.agent.binary import run_command
from sparsemerge.errors import SparsemergeError


def use_member_proxy(member_directory: Path) -> None:
    """Sets HTTPS_PROXY to the HTTP proxy of `member join --proxy`, unless the environment has one. NO_PROXY applies."""
    with contextlib.suppress(SparsemergeError):  # The agent reports a missing or invalid configuration.
        proxy = run_command("member", "show-proxy", "--directory", member_directory)["proxy"]
        if proxy.startswith("http://") and not urllib.request.getproxies().keys() & {"https", "all"}:
            os.environ["HTTPS_PROXY"] = proxy
