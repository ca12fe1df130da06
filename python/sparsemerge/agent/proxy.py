"""Sends a command's download of the base model through the member's proxy."""

import contextlib
import os
import tomllib
import urllib.request
from pathlib import Path


def use_member_proxy(member_directory: Path) -> None:
    """Sets HTTPS_PROXY to the HTTP proxy of `member join --proxy`, unless the environment has one. NO_PROXY applies."""
    with contextlib.suppress(OSError, ValueError):  # The agent reports a missing or invalid file.
        proxy = tomllib.loads((member_directory / "member.toml").read_text(encoding="utf-8-sig")).get("proxy")
        if str(proxy).startswith("http://") and not urllib.request.getproxies().keys() & {"https", "all"}:
            os.environ["HTTPS_PROXY"] = str(proxy)
