"""Tells each of a member's runs the --data of the others, whose excluded files can have copies in its own."""

import json
import os
from pathlib import Path

from sparsemerge.documents import storage
from sparsemerge.documents.access_thread import call_in_access_thread, record_access
from sparsemerge.documents.exclusions import is_inside
from sparsemerge.documents.listing import Roots, list_roots
from sparsemerge.durable import replace_file
from sparsemerge.errors import SparsemergeError
from sparsemerge.run_directory import EXPERIMENTS_NAME, find_member_directory

FILE_NAME, FORMAT_VERSION = "data-roots.json", 1


def store_roots(run_directory: Path, roots: Roots, is_training: bool = True) -> None:
    """Precedes the first reading of excluded files. A scan without training keeps those of an earlier trainer."""
    if not is_training and (run_directory / FILE_NAME).exists():
        return
    content = {"format_version": FORMAT_VERSION, "roots": [str(root.absolute()) for root in list_roots(roots)]}
    replace_file(run_directory / FILE_NAME, json.dumps(content).encode())


def list_other_roots(run_directory: Path, roots: Roots) -> list[list[Path]]:
    """Returns those of each other run, stopped or not, unless they are all inside `roots`."""

    def is_outside(other_roots: list[Path]) -> bool:
        record_access(", ".join(map(storage.format_location, other_roots)))
        real_roots = list(map(os.path.realpath, list_roots(roots)))
        return not all(any(is_inside(os.path.realpath(path), root) for root in real_roots) for path in other_roots)

    directory = find_member_directory(run_directory)
    paths = sorted([*directory.glob(FILE_NAME), *directory.glob(f"{EXPERIMENTS_NAME}/*/{FILE_NAME}")])
    items = [_read_roots(path) for path in paths if path.parent != run_directory]
    return call_in_access_thread(lambda: list(filter(is_outside, items))) if items else []


def _read_roots(path: Path) -> list[Path]:
    try:
        content = json.loads(path.read_bytes())
        if (version := content["format_version"]) != FORMAT_VERSION:
            raise ValueError(f"its format version is {version}, expected {FORMAT_VERSION}")
        return list(map(Path, content["roots"]))
    except (ValueError, LookupError, TypeError) as error:
        raise SparsemergeError(f"cannot read {path}: {error}; delete it") from error
