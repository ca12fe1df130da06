"""`sparsemerge-review`: lists, shows and approves the quarantined files, and revokes approvals."""

import argparse
import collections
import contextlib
import dataclasses
import json
import logging
import os
import re
import sqlite3
import sys
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path

from sparsemerge.commands.entry_point import run_entry_point
from sparsemerge.commands.scan import add_selection_arguments, iterate_candidates
from sparsemerge.commands.train import add_directory_argument
from sparsemerge.documents.contracts import Contract, has_records, is_container
from sparsemerge.documents.corpus_database import FORMAT_VERSION
from sparsemerge.documents.corpus_scan import get_signature
from sparsemerge.documents.extraction import REASONS, Doubt, Problem
from sparsemerge.documents.quarantine import (
    Approval,
    load_approvals,
    load_approved_keys,
    update_approvals,
)
from sparsemerge.documents.storage import format_location, parse_location
from sparsemerge.documents.tables import JSON_LINES_SUFFIXES
from sparsemerge.errors import SparsemergeError

logger = logging.getLogger(__name__)

DISPLAYED_KEY_LENGTH = 12
COMMANDS = {
    "list": "list the quarantined files by reason",
    "show": "print the doubtful passages of quarantined files",
    "approve": "train on the present content of quarantined files, including their doubtful passages",
    "revoke": "quarantine approved files again",
}


def create_parser() -> argparse.ArgumentParser:
    """Returns the parser of the command line."""
    parser = argparse.ArgumentParser(
        description="Review the files that may have hidden text, and tables, archives and emails."
    )
    subparsers = parser.add_subparsers(dest="command", required=True)
    for name, description in COMMANDS.items():
        command = subparsers.add_parser(name, help=description, description=description)
        command.add_argument(
            "patterns",
            nargs="*",
            metavar="PATH",
            help="a file or directory, or a whole path below --data in which * and ? are wildcards",
        )
        command.add_argument(
            "--reason",
            action="append",
            default=[],
            choices=REASONS,
            help=f"select the files with {'no other' if name == 'approve' else 'this'} reason; may be repeated",
        )
        command.add_argument("--key", type=_parse_key, default="", help="select only the content that had this key")
        add_selection_arguments(command)
        add_directory_argument(command)
        command.add_argument("--json", action="store_true", help="print one JSON line per file")
        if name in ("list", "show"):
            command.add_argument("--approved", action="store_true", help="select the approved files instead")
        if name == "show":
            command.add_argument("--text", action="store_true", help="also print all text that is trained on")
    return parser


def main() -> None:
    """Runs `sparsemerge-review`."""
    parser = create_parser()
    arguments = parser.parse_args()
    if arguments.command in ("approve", "revoke") and not (arguments.patterns or arguments.reason or arguments.key):
        parser.error(f"{arguments.command} needs a PATH, --reason or --key")
    run_entry_point(lambda: run_review(arguments))


def run_review(arguments: argparse.Namespace) -> None:
    """Runs the subcommand. It needs no lock, so a trainer may be running."""
    if arguments.command in ("approve", "revoke") and not (arguments.directory / "member.toml").exists():
        raise SparsemergeError(
            f"{arguments.directory} has no member.toml; run `sparsemerge member join` first, or pass --directory"
        )
    functions = {"list": _list_files, "show": _show_files, "approve": _approve_files, "revoke": _revoke_files}
    try:
        functions[arguments.command](arguments)
        sys.stdout.flush()
    except BrokenPipeError:  # The reader, such as `head`, has exited.
        os.dup2(os.open(os.devnull, os.O_WRONLY), sys.stdout.fileno())


def _list_files(arguments: argparse.Namespace) -> None:
    paths, file_count = collections.defaultdict(list), 0
    for _, contract in _iterate_contracts(arguments, arguments.approved):
        file_count += 1
        if arguments.json:
            print(json.dumps(_describe_approval(_create_approval(contract))))
            continue
        for reason in contract.reasons:
            paths[reason].append(format_location(contract.identifier))
    for reason in filter(paths.__contains__, arguments.reason or REASONS):
        print(f"{reason} ({len(paths[reason])}): {REASONS[reason]}")
        _print_lines("  ", paths[reason])
    logger.info("%d files are %s", file_count, "approved" if arguments.approved else "quarantined")


def _show_files(arguments: argparse.Namespace) -> None:
    file_count = 0
    for _, contract in _iterate_contracts(arguments, arguments.approved, repeats_files=True):
        file_count += 1
        if arguments.json:
            fields = {"doubts": [doubt._asdict() for doubt in contract.doubts], "text": contract.text}
            print(json.dumps(_describe_approval(_create_approval(contract)) | fields))
            continue
        _print_lines(
            "", [f"{format_location(contract.identifier)} (key {contract.approval_key[:DISPLAYED_KEY_LENGTH]})"]
        )
        for reason in contract.reasons:
            print(f"  {reason}: {REASONS[reason]}")
            for doubt in contract.doubts:
                if doubt.reason == reason and doubt.passage:
                    _print_lines(f"    page {doubt.page_number} | " if doubt.page_number else "    | ", [doubt.passage])
        if arguments.text or not all(doubt.passage for doubt in contract.doubts):
            print("  all text that is trained on once it is approved:")
            _print_lines("    | ", contract.text.split("\n"))
    if arguments.patterns and not file_count:
        raise SparsemergeError(_describe_mismatch("approved" if arguments.approved else "quarantined"))


def _approve_files(arguments: argparse.Namespace) -> None:
    """Approves a file only if --reason names all its reasons, so that one reason does not approve another."""
    approvals, member_count = [], 0
    selectors = [_compile_patterns(arguments, [pattern]) for pattern in arguments.patterns]
    for path, contract in _iterate_contracts(arguments, is_approved=False):
        # A pattern that selects a container approves only the container, and not the doubtful files in it.
        is_member, member_path = is_container(path) and Path(contract.identifier) != path, Path(contract.identifier)
        is_named = arguments.reason or arguments.key or any(item(member_path) and not item(path) for item in selectors)
        if is_member and not is_named:
            member_count += 1
        else:
            approvals.append(_create_approval(contract))
    if member_count:
        message = "%d doubtful files in archives or emails stay quarantined; approve each by its own path or --key"
        logger.warning(message, member_count)
    complete = [item for item in approvals if set(item.reasons).issubset(arguments.reason or REASONS)]
    if len(complete) < len(approvals):
        logger.warning("%d files stay quarantined for another reason", len(approvals) - len(complete))
    if not complete:
        raise SparsemergeError(_describe_mismatch("quarantined"))
    update_approvals(arguments.directory, complete)
    logger.info("approved %d files; restart a running trainer to train on them", len(complete))
    _print_approvals(complete, arguments.json)


def _revoke_files(arguments: argparse.Namespace) -> None:
    """Also revokes the stored approvals of absent, changed and excluded files, without naming them."""
    present = [_create_approval(contract) for _, contract in _iterate_contracts(arguments, is_approved=True)]
    select_path = _compile_patterns(arguments, arguments.patterns)
    stored = [item for item in load_approvals(arguments.directory) if select_path(Path(item.path))]
    if not (keys := {item.key for item in present + stored if _is_selected(arguments, item.key, item.reasons)}):
        raise SparsemergeError(_describe_mismatch("approved"))
    update_approvals(arguments.directory, [], keys)
    logger.info("revoked %d approvals; a running trainer withdraws their files without a restart", len(keys))
    _print_approvals(present, arguments.json)


def _iterate_contracts(
    arguments: argparse.Namespace, is_approved: bool, repeats_files: bool = False
) -> Iterator[tuple[Path, Contract]]:
    """Yields the file and a contract for each selected approval. No exclusion covers them.

    For the approval of a table or a container, that is its first contract, or each one with `repeats_files`.
    """
    approved_keys, select_path, last_path = (
        load_approved_keys(arguments.directory),
        _compile_patterns(arguments, arguments.patterns),
        None,
    )

    def select_file(path: Path) -> bool:
        may_select_member = any(path.name in pattern or {"*", "?"} & set(pattern) for pattern in arguments.patterns)
        return (select_path(path) or (is_container(path) and may_select_member)) and may_have_doubts(path)

    with _open_last_scan(arguments) as may_have_doubts:
        for path, result in iterate_candidates(
            arguments, select_file, lambda path, _: has_records(path) and not repeats_files
        ):
            if isinstance(result, Problem):
                continue
            contracts = [item := result.contract]
            if item.file_approval and (repeats_files or path != last_path):
                key, location, (reason,) = item.file_approval
                contracts.insert(
                    0, dataclasses.replace(item, identifier=location, doubts=(Doubt(reason),), approval_key=key)
                )
            last_path = path
            for contract in contracts:
                is_selected = _is_selected(arguments, contract.approval_key, contract.reasons)
                if (
                    is_selected
                    and (contract.approval_key in approved_keys) == is_approved
                    and select_path(Path(contract.identifier))
                ):
                    yield path, contract


@contextlib.contextmanager
def _open_last_scan(arguments: argparse.Namespace) -> Iterator[Callable[[Path], bool]]:
    """Yields a predicate that is false for each file that is unchanged since a scan found no doubt in it."""
    query = """SELECT signature FROM files, pragma_user_version WHERE path = ? AND contract_count
        AND NOT EXISTS (SELECT 1 FROM approvals WHERE file = id) AND user_version = ?"""
    corpus_path, real_roots = arguments.directory / "corpus.sqlite", {root: root.resolve() for root in arguments.data}

    def may_have_doubts(path: Path) -> bool:
        root = next(filter(path.is_relative_to, real_roots), None)
        name = os.fsencode(real_roots[root] / path.relative_to(root) if root else path)
        # A corpus that is absent, outdated or being written only costs the time to read the file.
        with contextlib.suppress(sqlite3.DatabaseError):
            if database.execute(query, [name, FORMAT_VERSION]).fetchall() == [(get_signature(name),)]:
                return False
        return not path.name.lower().endswith(JSON_LINES_SUFFIXES)

    uri = f"{corpus_path.absolute().as_uri()}?mode=ro" if corpus_path.exists() else ":memory:"
    with contextlib.closing(sqlite3.connect(uri, timeout=0, uri=True)) as database:
        yield may_have_doubts


def _is_selected(arguments: argparse.Namespace, key: str, reasons: tuple[str, ...]) -> bool:
    return key.startswith(arguments.key) and not set(reasons).isdisjoint(arguments.reason or REASONS)


def _compile_patterns(arguments: argparse.Namespace, patterns: Iterable[str]) -> Callable[[Path], bool]:
    """A pattern must match a whole path or a parent directory, so that a file's name selects no other file."""
    expressions = []
    for pattern in patterns:
        is_literal = os.path.lexists(pattern)
        for path in [
            parse_location(pattern),
            *(() if is_literal else (directory / pattern for directory in arguments.data)),
        ]:
            for name in {os.path.abspath(path), os.path.realpath(path)}:  # noqa: PTH100
                expression = re.escape(name.rstrip("/"))
                expressions.append(expression if is_literal else expression.replace(r"\*", ".*").replace(r"\?", "."))
    matches = re.compile(f"(?s)({'|'.join(expressions)})(/.*)?").fullmatch
    return lambda path: not expressions or bool(matches(str(path.absolute())) or matches(os.path.realpath(path)))


def _parse_key(text: str) -> str:
    if text and not re.fullmatch(f"[0-9a-f]{{{DISPLAYED_KEY_LENGTH},64}}", text):
        raise argparse.ArgumentTypeError(f"{text!r} is not a key of at least {DISPLAYED_KEY_LENGTH} hexadecimal digits")
    return text


def _create_approval(contract: Contract) -> Approval:
    return Approval(contract.approval_key, str(Path(contract.identifier).absolute()), contract.reasons)


def _describe_approval(approval: Approval) -> dict[str, object]:
    return {"path": format_location(approval.path), "key": approval.key, "reasons": approval.reasons}


def _describe_mismatch(state: str) -> str:
    return f"no {state} file matches; `sparsemerge-review list{' --approved' * (state == 'approved')}` names them"


def _print_approvals(approvals: list[Approval], is_json: bool) -> None:
    _print_lines(
        "", (json.dumps(_describe_approval(item)) if is_json else format_location(item.path) for item in approvals)
    )


def _print_lines(prefix: str, lines: Iterable[str]) -> None:
    """Escapes control and formatting characters, so that a document cannot control the terminal or forge a line."""
    for line in lines:
        text = "".join(item if item.isprintable() or item == "\t" else ascii(item)[1:-1] for item in line)
        print(prefix + text.encode(sys.stdout.encoding, "backslashreplace").decode(sys.stdout.encoding))
