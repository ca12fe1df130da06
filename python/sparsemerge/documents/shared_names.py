"""Finds the names of each "contract" whose records are in several files, so that they are replaced in all of those."""

import collections
import os
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from typing import TypeVar

from sparsemerge.documents.contracts import Contract, is_container
from sparsemerge.documents.corpus_database import CorpusDatabase
from sparsemerge.documents.extraction import Problem
from sparsemerge.documents.parallel_reading import read_files
from sparsemerge.documents.sources import MemberFilter
from sparsemerge.redaction.redactor import Redactor, SharedNames

Result = TypeVar("Result")


def find_shared_names(
    paths: Sequence[Path], redactor: Redactor, filter_member: MemberFilter, is_approved: Callable[[Contract], bool]
) -> dict[str, SharedNames]:
    """Returns them by "contract". The members of an archive count as several files, because they may be read apart."""

    def read_groups(
        paths: Sequence[Path], convert: Callable[[Contract], Result], needs_contexts: bool
    ) -> Iterator[tuple[Path, str, Result]]:
        def convert_contract(contract: Contract) -> tuple[str | None, Result] | None:
            return (contract.group, convert(contract)) if is_approved(contract) else None

        for path, results in read_files(paths, convert_contract, filter_member, needs_contexts):
            for result in results:
                if result is None:
                    break
                if not isinstance(result, Problem) and result[0]:
                    yield path, result[0], result[1]

    def find_names(contract: Contract) -> SharedNames | None:
        is_new = contract.context and not contract.context.names and contract.group in shared_names
        return redactor.find_names(contract.context) if contract.context and is_new else None

    group_paths = collections.defaultdict[str, set[Path]](set)
    for path, group, _ in read_groups(paths, lambda _: None, needs_contexts=False):
        group_paths[group].add(path)
    shared_names = {group: SharedNames() for group, items in group_paths.items() if _are_read_apart(items)}
    shared_paths = sorted({path for group in shared_names for path in group_paths[group]})
    for _, group, names in read_groups(shared_paths, find_names, needs_contexts=True):
        if names:
            shared_names[group].forms = names.forms | shared_names[group].forms
            shared_names[group].digests |= names.digests
    return shared_names


def list_related_files(database: CorpusDatabase, paths: set[Path]) -> tuple[set[Path], set[Path]]:
    """Returns the files of the contracts that `paths` share, and the files of the contracts that those share."""
    query = """SELECT DISTINCT group_key, path FROM contracts CROSS JOIN copies ON contract = contracts.id
        CROSS JOIN files ON files.id = file WHERE group_key != digest"""
    group_paths = collections.defaultdict[int, set[Path]](set)
    for group_key, path in database.execute(query):
        group_paths[group_key].add(Path(os.fsdecode(path)))
    groups = list(filter(_are_read_apart, group_paths.values()))
    related_paths = {path for group in groups if group & paths for path in group}
    return related_paths, {path for group in groups if group & related_paths for path in group}


def _are_read_apart(paths: set[Path]) -> bool:
    return len(paths) > 1 or any(map(is_container, paths))
