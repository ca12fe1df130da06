"""Hatch build hook that compiles the Go binary and installs it as the wheel's `sparsemerge` script."""

import os
import shutil
import subprocess
import tempfile
from pathlib import Path
from typing import Any

from hatchling.builders.hooks.plugin.interface import BuildHookInterface

# The binary is statically linked, so it runs on glibc and on musl. Set GOOS and GOARCH to cross-compile.
PLATFORM_TAGS = {
    ("linux", "amd64"): "manylinux_2_17_x86_64.musllinux_1_1_x86_64",
    ("linux", "arm64"): "manylinux_2_17_aarch64.musllinux_1_1_aarch64",
    ("darwin", "amd64"): "macosx_12_0_x86_64",
    ("darwin", "arm64"): "macosx_12_0_arm64",
}


class GoBuildHook(BuildHookInterface):
    """Adds the binary to standard wheels. An editable install uses the output of `make build` instead."""

    def initialize(self, version: str, build_data: dict[str, Any]) -> None:
        self.output_directory = tempfile.TemporaryDirectory()
        if version == "editable":
            return
        if shutil.which("go") is None:
            raise RuntimeError("building sparsemerge from source needs Go (https://go.dev/dl); or install a wheel")
        system, architecture = subprocess.check_output(["go", "env", "GOOS", "GOARCH"], text=True).split()
        if (system, architecture) not in PLATFORM_TAGS:
            raise RuntimeError(f"{system}/{architecture} is not supported; expected one of {sorted(PLATFORM_TAGS)}")
        binary_path = str(Path(self.output_directory.name) / "sparsemerge")
        subprocess.run(
            ["go", "build", "-trimpath", "-ldflags=-s -w", "-o", binary_path, "./cmd/sparsemerge"],
            cwd=self.root,
            env={**os.environ, "CGO_ENABLED": "0"},
            check=True,
        )
        build_data["shared_scripts"][binary_path] = "sparsemerge"
        build_data["pure_python"] = False
        build_data["tag"] = f"py3-none-{PLATFORM_TAGS[system, architecture]}"

    def finalize(self, version: str, build_data: dict[str, Any], artifact_path: str) -> None:
        self.output_directory.cleanup()
