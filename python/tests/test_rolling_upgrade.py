"""Trainers and agents of release 0.4.0 learn as much through a rolling upgrade of the servers as without one."""

import contextlib
import io
import os
import signal
import socket
import subprocess
import sys
import tomllib
import zipfile

import pytest
import torch
from consortium import REPOSITORY, TIMEOUT_SECONDS, Consortium, wait_until
from peft import PeftModel
from transformers import AutoModelForCausalLM, AutoTokenizer

from sparsemerge.agent.binary import find_binary, stop_process
from sparsemerge.documents.sample_contracts import generate_contracts

RELEASE_COMMIT = "62ecff2"
ROUND_COUNT = 60
MEMBER_NAMES = ("first", "second")
NODE_NAMES = ("coordinator-1", "coordinator-2", "coordinator-3", "aggregator-1")
# The largest excess of the final loss over that without an upgrade, as a fraction of the latter's improvement.
LOSS_TOLERANCE = 0.05


@pytest.fixture(scope="module")
def release_directory(tmp_path_factory):
    archive = subprocess.run(["git", "-C", REPOSITORY, "archive", "--format=zip", RELEASE_COMMIT], capture_output=True)
    if archive.returncode and not os.environ.get("CI"):
        pytest.skip(f"needs a clone with commit {RELEASE_COMMIT}: {archive.stderr.decode()}")
    assert archive.returncode == 0, archive.stderr
    directory = tmp_path_factory.mktemp("release")
    zipfile.ZipFile(io.BytesIO(archive.stdout)).extractall(directory)
    subprocess.run(["go", "build", "-trimpath", "-o", "bin/", "./cmd/sparsemerge"], cwd=directory, check=True)
    return directory


class ReleasedConsortium(Consortium):
    """Uses the binary and the Python package of `release_directory`, with one process per node."""

    def __init__(self, directory, release_directory):
        super().__init__(directory)
        directory.mkdir()
        self.binary = str(release_directory / "bin" / "sparsemerge")
        self.environment |= {"SPARSEMERGE_BINARY": self.binary, "PYTHONPATH": str(release_directory / "python")}
        self.nodes = {}
        self.port_reservations = contextlib.ExitStack()

    def __exit__(self, *exception):
        with self.port_reservations:
            super().__exit__(*exception)

    def start_cluster(self):
        self.run_command("cluster", "init", "--coordinators=3", "--aggregators=1")
        definition = tomllib.loads((self.directory / "cluster" / "cluster.toml").read_text())
        for server in definition["coordinator"] + definition["aggregator"]:
            # Other local clusters skip a TCP port whose UDP port is bound.
            host, port = server["address"].split(":")
            self.port_reservations.enter_context(socket.socket(type=socket.SOCK_DGRAM)).bind((host, int(port)))
        for name in NODE_NAMES:
            self.start_node(name)
        self.run_command("cluster", "wait")

    def start_node(self, name):
        command = [self.binary, name.split("-")[0], "--directory", f"cluster/{name}", "--exit-with-stdin"]
        self.nodes[name] = self.start_process(
            name, "env", f"RUNTIME_DIRECTORY={self.directory}/runtime/{name}", *command
        )

    def run_python(self, *arguments):
        return subprocess.check_output(
            [sys.executable, *arguments], cwd=self.directory, env=self.environment, text=True
        )

    def start_training(self, adapter_directory, contracts_directory):
        for name in MEMBER_NAMES:
            self.enroll_member(name)
        self.create_run(
            adapter_directory,
            rounds=ROUND_COUNT,
            local_steps=8,
            minimum_members=2,
            minimum_updates=2,
            version_retention=ROUND_COUNT,
        )
        command = [sys.executable, "-m", "sparsemerge.commands.train", "--data", contracts_directory]
        self.trainers = [self.start_process(name, *command, "--directory", name) for name in MEMBER_NAMES]

    def wait_for_version(self, version):
        def has_version():
            assert not any(trainer.poll() for trainer in self.trainers), "a trainer failed"
            return self.get_run()["version"] >= version

        wait_until(has_version)

    def upgrade_node(self, name):
        """Stops the trainers meanwhile, so that the duration of the restart does not decide how many rounds remain."""
        for trainer in self.trainers:
            trainer.send_signal(signal.SIGSTOP)
        try:
            stop_process(self.nodes[name])
            self.binary = find_binary()
            self.start_node(name)
            self.run_command("cluster", "wait")
            return self.get_run()["version"]
        finally:
            for trainer in self.trainers:
                trainer.send_signal(signal.SIGCONT)

    def finish_training(self):
        for version in range(10, ROUND_COUNT + 1, 10):
            self.wait_for_version(version)
        assert [trainer.wait(TIMEOUT_SECONDS) for trainer in self.trainers] == [0, 0]

    @torch.no_grad()
    def compute_loss(self, base_directory, version):
        self.run_command("export", f"version-{version}", f"--version={version}")
        base_model = AutoModelForCausalLM.from_pretrained(base_directory)
        model = PeftModel.from_pretrained(base_model, self.directory / f"version-{version}").eval()
        text = "".join(contract.text for contract in generate_contracts(40, seed=1))
        tokens = AutoTokenizer.from_pretrained(base_directory)(text, return_tensors="pt").input_ids
        tokens = tokens[0, : 256 * 32].view(256, 32)
        return model(tokens, labels=tokens).loss.item()


def test_released_trainers_learn_through_a_rolling_upgrade(
    release_directory, base_directory, contracts_directory, tmp_path
):
    adapter_directory = tmp_path / "initial"
    with ReleasedConsortium(tmp_path / "reference", release_directory) as reference:
        package_path = reference.run_python("-c", "import sparsemerge; print(sparsemerge.__file__)")
        assert package_path.startswith(str(release_directory))
        flags = [f"--base-model={base_directory}", "--rank=8", "--sequence-length=32", f"--output={adapter_directory}"]
        reference.run_python("-c", "from sparsemerge.commands.create_adapter import main; main()", *flags)
        reference.start_training(adapter_directory, contracts_directory)
        reference.finish_training()

        with ReleasedConsortium(tmp_path / "upgraded", release_directory) as upgraded:
            upgraded.start_training(adapter_directory, contracts_directory)
            version = 0
            for name in NODE_NAMES:
                upgraded.wait_for_version(version + 2)
                version = upgraded.upgrade_node(name)
            upgraded.finish_training()

            initial_loss, expected_loss = (reference.compute_loss(base_directory, index) for index in (0, ROUND_COUNT))
            maximum_loss = expected_loss + LOSS_TOLERANCE * (initial_loss - expected_loss)
            assert initial_loss - expected_loss > 1
            assert upgraded.compute_loss(base_directory, version) > maximum_loss, "the upgrade ended too late to matter"
            assert upgraded.compute_loss(base_directory, ROUND_COUNT) < maximum_loss
            for name in MEMBER_NAMES:
                status = upgraded.run_command("member", "status", "--directory", name)
                assert (status["saved_count"], status["state_loss_count"]) == (ROUND_COUNT, 0)
