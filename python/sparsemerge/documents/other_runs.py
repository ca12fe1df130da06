"""Tells each of a member's runs the --data of the others, whose excluded files can have copies in its own."""

import contextlib
import functools
import itertools
import json
import logging
import os
from pathlib import Path

from sparsemerge.documents import storage
from sparsemerge.documents.access_thread import call_in_access_thread, record_access
from sparsemerge.documents.exclusions import is_inside
from sparsemerge.documents.listing import Roots, Walker, list_roots
from sparsemerge.durable import replace_file
from sparsemerge.errors import SparsemergeError
from sparsemerge.run_directory import EXPERIMENTS_NAME, find_member_directory

logger = logging.getLogger(__name__)

FILE_NAME, FORMAT_VERSION = "data-roots.json", 1


def store_roots(run_directory: Path, roots: Roots, is_training: bool) -> None:
    """Precedes the first reading of excluded files. A command other than the trainer keeps those of a trainer.

    Raises SparsemergeError instead of replacing other roots with one that does not exist.
    """
    path = run_directory / FILE_NAME
    stored_roots, was_training = _read_file(path) if path.exists() else ([], False)
    if is_training or not was_training:
        locations = list(map(_format_root, list_roots(roots)))
        if stored_roots and locations != list(map(str, stored_roots)):
            call_in_access_thread(lambda: [Walker(root, [], None) for root in list_roots(roots)])
        content = {"format_version": FORMAT_VERSION, "roots": locations, "is_training": is_training}
        replace_file(path, json.dumps(content).encode())


def list_other_roots(run_directory: Path, roots: Roots) -> dict[Path, list[Path]]:
    """Returns those of each other run, stopped or not, by their file, unless they are all inside `roots`."""
    directory = find_member_directory(run_directory)
    paths = sorted([*directory.glob(FILE_NAME), *directory.glob(f"{EXPERIMENTS_NAME}/*/{FILE_NAME}")])
    for path in [*directory.glob("corpus.sqlite"), *directory.glob(f"{EXPERIMENTS_NAME}/*/corpus.sqlite")]:
        if path.parent != run_directory and path.with_name(FILE_NAME) not in paths:
            _report_unknown_roots(path.parent.absolute())
    items = [(path, _read_file(path)[0]) for path in paths if path.parent != run_directory]
    own_roots = [*_resolve_roots(roots), *map(_normalize_root, list_roots(roots))] if items else []

    def are_walked(other_roots: list[Path]) -> bool:
        return all(any(_is_walked(_normalize_root(item), root) for root in own_roots) for item in other_roots)

    return call_in_access_thread(lambda: {path: other for path, other in items if not are_walked(other)})


@functools.cache
def _report_unknown_roots(run_directory: Path) -> None:
    """Releases before 0.7.0 stored none."""
    message = "the --data of the run in %s is unknown, so its excluded files are not read; run `sparsemerge-train "
    logger.warning(message + "--scan-only` for that run or, if it has ended, delete its corpus.sqlite", run_directory)


def _is_walked(path: str, root: str) -> bool:
    """Reports whether `path` is inside `root` without a link, which a walk of `root` may omit. It follows none."""
    if not is_inside(path, root):
        return False
    for step in [*reversed(Path(path).parents), Path(path)][len(Path(root).parts) :]:
        record_access(storage.format_location(step))
        with contextlib.suppress(OSError):
            return not step.readlink()
    return True


def _format_root(root: Path) -> str:
    """Resolves no link, which can be repointed, but the leading .., because the working directory can be deleted."""
    prefix = Path(*itertools.takewhile(lambda name: name == "..", root.parts))
    return str(root if root.is_absolute() else _normalize_root(prefix) / root.relative_to(prefix))


def _normalize_root(root: Path) -> str:
    return os.path.normpath(root.absolute())


def _resolve_roots(roots: Roots) -> list[str]:
    def resolve_root(root: Path) -> str:
        record_access(storage.format_location(root))
        return os.path.realpath(root)

    return call_in_access_thread(lambda: list(map(resolve_root, list_roots(roots))))


def select_present_roots(path: Path, roots: list[Path], lists_objects: bool) -> list[Path]:
    """Returns those of the `roots` in the file `path` that exist. Without `lists_objects`, all of S3 count as such."""

    def is_present(root: Path) -> bool:
        if storage.is_remote(root) and not lists_objects:
            return True
        with contextlib.suppress(SparsemergeError):  # This process may lack the other run's credentials.
            storage.update_listings([root])
        record_access(storage.format_location(root))
        try:  # The mount point of a share that is not mounted is empty.
            is_empty = storage.is_directory(root) and not any(storage.list_directory(str(root)))
            result = storage.is_present(root) and not is_empty
        except OSError:
            result = False
        if not result and lists_objects:
            message = "%s, the data of another run, is unavailable, so its excluded files are not read; it is in %s"
            logger.warning(message, storage.format_location(root), path)
        return result

    return call_in_access_thread(lambda: list(filter(is_present, roots)))


def _read_file(path: Path) -> tuple[list[Path], bool]:
    """Returns the arguments of store_roots."""
    try:
        content = json.loads(path.read_bytes())
        if (version := content["format_version"]) != FORMAT_VERSION:
            raise ValueError(f"its format version is {version}, expected {FORMAT_VERSION}")
        return list(map(Path, content["roots"])), content.get("is_training", True)
    except (ValueError, LookupError, TypeError) as error:
        raise SparsemergeError(f"cannot read {path}: {error}; delete it") from error
