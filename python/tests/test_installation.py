"""Installs the package outside the checkout, and runs a consortium with the documented commands."""

import importlib.metadata
import shutil
import subprocess
import sys
import sysconfig
import tomllib
import venv
from pathlib import Path

import pytest
import torch
from consortium import REPOSITORY, TIMEOUT_SECONDS, Consortium, wait_until
from packaging.requirements import Requirement
from packaging.utils import canonicalize_name
from peft import PeftModel
from transformers import AutoModelForCausalLM, AutoTokenizer

from sparsemerge.documents.sample_contracts import generate_contracts

PIP = [sys.executable, "-m", "pip", "--quiet"]
PROJECT = tomllib.loads((REPOSITORY / "pyproject.toml").read_text())["project"]


@pytest.fixture(scope="module")
def git_directory(tmp_path_factory):
    """A repository with the work tree's sources, which need not be committed."""
    directory = tmp_path_factory.mktemp("repository")
    for name in ("cmd", "internal", "python"):
        shutil.copytree(REPOSITORY / name, directory / name)
    for name in (".gitignore", "LICENSE", "go.mod", "go.sum", "pyproject.toml"):
        shutil.copy(REPOSITORY / name, directory)
    git = ["git", "-c", "user.name=test", "-c", "user.email=test@example.invalid", "-c", "commit.gpgsign=false"]
    for arguments in (["init"], ["add", "."], ["commit", "--message=Snapshot"]):
        subprocess.run([*git, *arguments], cwd=directory, check=True)
    return directory


def list_dependencies():
    """Returns the installed distributions that sparsemerge requires, directly or indirectly, without its extras."""
    visited, pending = set(), [("sparsemerge", "")]
    while pending:
        name, extra = pending.pop()
        if (name, extra) not in visited:
            visited.add((name, extra))
            requirements = PROJECT["dependencies"] if name == "sparsemerge" else importlib.metadata.requires(name)
            for requirement in map(Requirement, requirements or []):
                if not requirement.marker or requirement.marker.evaluate({"extra": extra}):
                    pending += [(canonicalize_name(requirement.name), item) for item in ("", *requirement.extras)]
    return [importlib.metadata.distribution(name) for name in {name for name, _ in visited} - {"sparsemerge"}]


def create_environment(directory):
    """Creates a virtual environment with links to the declared dependencies, which saves downloading gigabytes."""
    venv.create(directory, symlinks=True)
    site_directory = Path(sysconfig.get_path("purelib", "venv", {"base": str(directory)}))
    for distribution in list_dependencies():
        for name in {path.parts[0] for path in distribution.files} - {"..", "__pycache__"}:
            if not (site_directory / name).exists():
                (site_directory / name).symlink_to(distribution.locate_file(name))
    return directory / "bin"


@pytest.mark.parametrize("source", ["wheel", "git"])
def test_installed_commands_enroll_train_revoke_and_export(
    source, git_directory, base_directory, contracts_directory, tmp_path
):
    requirement = f"git+{git_directory.as_uri()}"
    if source == "wheel":
        subprocess.run([*PIP, "wheel", "--no-deps", "--wheel-dir", tmp_path / "dist", git_directory], check=True)
        (requirement,) = (tmp_path / "dist").glob("sparsemerge-*.whl")
        assert not requirement.name.endswith("-any.whl")
    scripts_directory = create_environment(tmp_path / "environment")
    # Replacing a dependency would write through its link, into the environment that runs the tests.
    for arguments in (["install", "--no-deps", requirement], ["check"]):
        subprocess.run([*PIP, "--python", scripts_directory / "python", *arguments], check=True)
    binary = (scripts_directory / "sparsemerge").read_bytes()
    assert not [text for text in (b"mkfs.ext4", b"SPARSEMERGE_CLOCK_OFFSET") if text in binary]

    with Consortium(tmp_path, scripts_directory) as consortium:
        names = ("alder", "basalt", "corvid")
        for name in names:
            consortium.enroll_member(name)
        trainers = [consortium.start_trainer(name, contracts_directory) for name in names]
        flags = ["--base-model", base_directory, "--rank=8", "--sequence-length=64", "--output=initial"]
        assert consortium.start_process("create", "sparsemerge-create-adapter", *flags).wait(TIMEOUT_SECONDS) == 0
        consortium.create_run(tmp_path / "initial", rounds=1000)

        wait_until(lambda: all(member["saved_count"] for member in consortium.run_command("member", "list")))
        consortium.run_command("member", "revoke", "basalt")
        assert trainers[1].wait(TIMEOUT_SECONDS) == 4
        assert "revoked" in consortium.read_log("basalt")
        revocation_round = consortium.get_run()["version"] + 1
        wait_until(lambda: consortium.get_run()["version"] >= revocation_round + 3)
        consortium.run_command("run", "stop")
        assert [trainer.wait(TIMEOUT_SECONDS) for trainer in trainers] == [0, 4, 0]
        last_rounds = [member["last_saved_round"] for member in consortium.run_command("member", "list")]
        assert last_rounds[1] <= revocation_round < min(last_rounds[0], last_rounds[2])
        model = PeftModel.from_pretrained(
            AutoModelForCausalLM.from_pretrained(base_directory), consortium.export_adapter()
        )

    (contract,) = generate_contracts(1, seed=1)
    tokens = torch.tensor([AutoTokenizer.from_pretrained(base_directory)(contract.text)["input_ids"][:64]])
    with model.disable_adapter():
        base_loss = model(tokens, labels=tokens).loss
    assert model(tokens, labels=tokens).loss < base_loss
