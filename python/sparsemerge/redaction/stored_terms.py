"""Stores the terms that each list of `--redact` has had, so that a truncated or restored list ends no redaction."""

import contextlib
import functools
import json
import logging
from collections.abc import Mapping
from pathlib import Path

import filelock

from sparsemerge.documents.exclusion_store import EXCLUSIONS_FILE_NAME, LIFTED_PREFIX, count_lifts
from sparsemerge.durable import replace_file
from sparsemerge.errors import SparsemergeError
from sparsemerge.redaction.matching import compute_key

logger = logging.getLogger(__name__)

FILE_NAME, FORMAT_VERSION = "redacted-terms.json", 1

# By line of exclusions.txt: the number of lines that had lifted it, and its terms since then.
StoredLists = dict[str, tuple[int, list[str]]]


def list_deleted_terms(directory: Path, terms_by_line: Mapping[str, frozenset[str]], is_writable: bool) -> set[str]:
    """Returns the stored terms that the lists now lack. If `is_writable`, it stores the current ones."""
    path, deleted_terms = directory / FILE_NAME, set[str]()
    if not (path.exists() or (terms_by_line and (directory / EXCLUSIONS_FILE_NAME).exists())):
        return deleted_terms
    with filelock.FileLock(f"{path}.lock", mode=0o600) if is_writable else contextlib.nullcontext():
        stored_lists, new_lists = _load_lists(path), StoredLists()
        stored_lines, lift_counts = count_lifts(directory)
        for line in dict.fromkeys([*stored_lists, *(line for line in terms_by_line if line in stored_lines)]):
            lift_count, terms = stored_lists.get(line, (0, []))
            terms = terms if lift_counts[line] <= lift_count else []
            current_terms = terms_by_line.get(line, frozenset())
            if terms or current_terms:
                new_lists[line] = max(lift_count, lift_counts[line]), sorted(current_terms.union(terms))
            if current_terms and (absent_terms := set(terms) - current_terms):
                deleted_terms |= absent_terms
                _report_deleted_terms(line, frozenset(absent_terms), current_terms)
        if is_writable and new_lists != stored_lists:
            replace_file(path, json.dumps({"format_version": FORMAT_VERSION, "lists": new_lists}).encode())
    return deleted_terms


def _load_lists(path: Path) -> StoredLists:
    try:
        content = json.loads(path.read_bytes())
        if (version := content["format_version"]) != FORMAT_VERSION:
            raise SparsemergeError(f"{path} has format version {version}, expected {FORMAT_VERSION}; upgrade")
        return {line: (int(lift_count), list(terms)) for line, (lift_count, terms) in content["lists"].items()}
    except FileNotFoundError:
        return {}
    except (ValueError, LookupError, TypeError, AttributeError) as error:
        remedy = "restore it, or delete it to redact only the terms that the lists have now"
        raise SparsemergeError(f"{path} is damaged: {error}; {remedy}") from error


@functools.lru_cache  # Each check of the contracts loads the lists.
def _report_deleted_terms(line: str, absent_terms: frozenset[str], current_terms: frozenset[str]) -> None:
    if keys := set(map(compute_key, absent_terms)) - set(map(compute_key, current_terms)):
        message = "%d terms were deleted from the list of `%s`, and are still redacted; to train on them, put `%s` "
        message += "before that line in %s, and restart with --redact"
        logger.warning(message, len(keys), line, LIFTED_PREFIX, EXCLUSIONS_FILE_NAME)
