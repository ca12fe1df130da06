"""The flags of redaction, and their stored form.

Each flag becomes a line of exclusions.txt. So, like a pattern, it applies to later starts, makes the agent discard
unsent training, and ends only with a `lifted:` line.
"""

import argparse
import functools
import logging
from collections.abc import Iterable
from pathlib import Path

from sparsemerge.errors import SparsemergeError
from sparsemerge.redaction.redactor import Pseudonymizer, Redactor
from sparsemerge.redaction.stored_terms import list_deleted_terms
from sparsemerge.redaction.term_list import read_terms

logger = logging.getLogger(__name__)

LIST_PREFIX, PSEUDONYM_PREFIX = "redact:", "pseudonymize:"
PSEUDONYM_KINDS = ("amounts", "names")
CACHED_LIST_COUNT = 16

# The path of a list, and the fields of its status that a change of the file changes.
ListVersion = tuple[Path, tuple[int, ...]]


def add_redaction_arguments(parser: argparse.ArgumentParser) -> None:
    """Adds the flags that list_redaction_lines reads."""
    parser.add_argument(
        "--redact",
        action="append",
        type=Path,
        default=[],
        metavar="FILE",
        help="replace the parties and terms that FILE lists, one per line, with [REDACTED]; may be repeated",
    )
    parser.add_argument(
        "--pseudonymize",
        action="extend",
        nargs="+",
        choices=PSEUDONYM_KINDS,
        default=[],
        help="replace these with random ones in each contract; needs sparsemerge[pseudonyms]",
    )


def list_redaction_lines(arguments: argparse.Namespace) -> list[str]:
    """Returns the lines of the flags. Raises SparsemergeError if they cannot be applied, so store them afterwards."""
    paths = [str(path.absolute()) for path in arguments.redact]
    if invalid_paths := [path for path in paths if path.splitlines() != [path.strip()]]:
        raise SparsemergeError(f"--redact {invalid_paths[0]!r} has a line break or ends with a space; rename it")
    if missing_paths := [path for path in paths if not Path(path).is_file()]:
        raise SparsemergeError(f"--redact {missing_paths[0]} is not a regular file; each scan must read it again")
    lines = [f"{LIST_PREFIX} {path}" for path in paths]
    lines += [f"{PSEUDONYM_PREFIX} {kind}" for kind in arguments.pseudonymize]
    load_redactor(lines)
    return lines


def is_redaction_line(line: str) -> bool:
    """Reports whether a line of exclusions.txt is a redaction instead of a pattern."""
    return line.startswith((LIST_PREFIX, PSEUDONYM_PREFIX))


def load_redactor(lines: Iterable[str], directory: Path | None = None, is_writable: bool = False) -> Redactor:
    """Returns the redactor for the current content of the lists among `lines`. It reads only lists that have changed.

    With the member's `directory`, it also redacts the terms that were deleted from them: see list_deleted_terms.
    Raises SparsemergeError if a list is missing or invalid.
    """
    versions, kinds = dict[str, ListVersion](), set[str]()
    for line in filter(is_redaction_line, lines):
        value = line.partition(":")[2].strip()
        if line.startswith(PSEUDONYM_PREFIX):
            if value not in PSEUDONYM_KINDS:
                raise SparsemergeError(f"exclusions.txt has the line {line!r}, expected {' or '.join(PSEUDONYM_KINDS)}")
            kinds.add(value)
            continue
        try:
            status = Path(value).stat()
        except OSError as error:
            raise SparsemergeError(
                f"cannot read the list of --redact {value}: {error.strerror}; restore it or, to train without it, "
                f"add the line `lifted: {line}` to exclusions.txt in place of `{line}`"
            ) from None
        versions[line] = Path(value), (status.st_ino, status.st_size, status.st_mtime_ns, status.st_ctime_ns)
    deleted_terms = set[str]()
    if directory:
        terms_by_line = {line: _read_list(version) for line, version in versions.items()}
        deleted_terms = list_deleted_terms(directory, terms_by_line, is_writable)
    return _create_redactor(frozenset(versions.values()), frozenset(deleted_terms), tuple(sorted(kinds)))


@functools.lru_cache(maxsize=3)  # For the flags, and for all stored lines with and without deleted terms.
def _create_redactor(
    versions: frozenset[ListVersion], deleted_terms: frozenset[str], kinds: tuple[str, ...]
) -> Redactor:
    terms = deleted_terms.union(*map(_read_list, versions))
    return Redactor(list(terms), [_load_pseudonymizer(kind) for kind in kinds])


@functools.lru_cache(maxsize=CACHED_LIST_COUNT)
def _read_list(version: ListVersion) -> frozenset[str]:
    terms = frozenset(term.strip() for term in read_terms(version[0])) - {""}
    logger.info("redacting the %d terms and spellings of %s", len(terms), version[0])
    return terms


@functools.cache
def _load_pseudonymizer(kind: str) -> Pseudonymizer:
    try:
        if kind == "amounts":
            from sparsemerge.redaction.amounts import AmountPseudonymizer

            return AmountPseudonymizer()
        from sparsemerge.redaction.names import NamePseudonymizer

        return NamePseudonymizer()
    except ModuleNotFoundError as error:
        message = f'--pseudonymize {kind} needs {error.name}; run `pip install "sparsemerge[pseudonyms]"`'
        raise SparsemergeError(message) from None
