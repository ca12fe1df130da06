"""Reads contracts from documents, records and containers."""

import dataclasses
import errno
import functools
import hashlib
import io
import itertools
import json
import re
import stat
import unicodedata
import urllib.parse
import zlib
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

from sparsemerge.documents import storage
from sparsemerge.documents.chat_records import encode_chat, parse_messages, remove_metadata
from sparsemerge.documents.columns import list_trained_names
from sparsemerge.documents.containers import CONTAINER_REASONS, check_member, iterate_members
from sparsemerge.documents.decoding import extract_decoded_text
from sparsemerge.documents.extraction import Doubt, Extraction, Fields, LimitError, Problem, format_checksum
from sparsemerge.documents.html import extract_html_file
from sparsemerge.documents.listing import Roots, list_files, list_roots
from sparsemerge.documents.markdown import extract_markdown_text
from sparsemerge.documents.office import extract_office_text
from sparsemerge.documents.pdf import extract_pdf_text
from sparsemerge.documents.quarantine import Approval, check_quarantine, compute_approval_key
from sparsemerge.documents.sources import MAXIMUM_CONTRACT_BYTES, MemberFilter, Source
from sparsemerge.documents.tables import (
    JSON_LINES_SUFFIXES,
    SIZE_PROBLEM,
    TABLE_SUFFIXES,
    is_missing,
    iterate_rows,
    split_cells,
)
from sparsemerge.redaction.redactor import Context

# The formats that need an approval, with its reason. A share has many such files that nobody means to train on.
APPROVAL_REASONS = CONTAINER_REASONS | dict.fromkeys(TABLE_SUFFIXES, "table")
RECORD_SUFFIXES = JSON_LINES_SUFFIXES + TABLE_SUFFIXES
SYMBOL_BULLET = "\uf0b7"  # Some writers omit its font.
# R, pandas, Spark and databases write these for a missing value.
MISSING_GROUPS = ("", "NA", "N/A", "NaN", "nan", "<NA>", "NULL", "\\N", "__HIVE_DEFAULT_PARTITION__")
BACKUP_SUFFIX = re.compile(r"(?:~|\.[^.~]*)$")
UNUSED_SYSTEM_DETAIL = '"system" is not used beside the strings "prompt" and "completion"; put it in "prompt"'
# Change it when the readers yield further members or parts of a container, because no review has shown those.
CONTAINER_KEY_PREFIX = b"container 2\0"
OFFICE_SUFFIXES = [".docx", ".docm", ".dotx", ".dotm", ".doc", ".dot", ".odt", ".ott", ".rtf", ".wpd"]
EXTRACTORS: dict[str, Callable[[bytes, Path | None], Extraction]] = {
    ".txt": lambda content, _: extract_decoded_text(content, Extraction),
    ".md": lambda content, _: extract_decoded_text(content, extract_markdown_text),
    **dict.fromkeys([".html", ".htm", ".xhtml"], extract_html_file),
    **dict.fromkeys(OFFICE_SUFFIXES, extract_office_text),
    ".pdf": lambda content, _: extract_pdf_text(content),
}


@dataclasses.dataclass(frozen=True)
class Contract:
    """One document or record. `identifier`, `type`, `label` and `group` are the JSON fields id, type, label, contract.

    `objective` is text, completion or chat. For the last two, `text` is the JSON form of `record`.
    """

    text: str
    identifier: str
    type: str
    label: str | None = None
    objective: str = "text"
    group: str | None = None
    linked_paths: tuple[Path, ...] = ()
    # A contract with doubts must pass check_quarantine before it is used.
    doubts: tuple[Doubt, ...] = ()
    approval_key: str = ""
    # So must one from a table or a container.
    file_approval: Approval | None = None
    fields: Fields = ()
    is_record: bool = False
    checksum: str = ""  # Of a document's bytes.
    # Before redaction, all records of its `group`.
    context: Context | None = None
    # After redaction, the pseudonyms in `text`.
    substitutes: tuple[str, ...] = ()

    @property
    def reasons(self) -> tuple[str, ...]:
        """The distinct reasons of `doubts`."""
        return tuple(sorted({doubt.reason for doubt in self.doubts}))

    @property
    def approvals(self) -> list[Approval]:
        """Those that it needs: first its file's, then its own."""
        own = Approval(self.approval_key, self.identifier, self.reasons)
        return [*filter(None, [self.file_approval]), *([own] if self.doubts else [])]

    @property
    def training_record(self) -> dict[str, Any]:
        """The fields that are trained on."""
        return decode_record(self.objective, self.text)

    @property
    def identifying_text(self) -> str:
        """The text that all copies have in common."""
        return remove_metadata(self.text) if self.objective == "chat" else self.text


def decode_record(objective: str, text: str) -> dict[str, Any]:
    """Returns the record for the `text` of a Contract with that `objective`."""
    return {"text": text} if objective == "text" else json.loads(text)


def has_records(path: Path) -> bool:
    """Reports whether the file holds one contract per line or row."""
    return path.name.lower().endswith(RECORD_SUFFIXES)


def is_container(path: Path) -> bool:
    """Reports whether the file holds other files."""
    return path.name.lower().endswith(tuple(CONTAINER_REASONS))


def is_supported(source: Source) -> bool:
    """Reports whether its suffix has a reader."""
    return source.has_suffix(*EXTRACTORS, *RECORD_SUFFIXES, *CONTAINER_REASONS)


def read_file(file: Path | Source, filter_member: MemberFilter = check_member) -> Iterator[Contract | Problem]:
    """Yields the contracts of one file or member, and a Problem for each part of it that is not used."""
    source = Source(file) if isinstance(file, Path) else file
    try:
        if not (source.member_names or stat.S_ISREG(storage.get_target_status(source.path).st_mode)):
            yield source.create_problem("unreadable", "not a regular file")
        elif not is_supported(source):
            yield from _read_unsupported_file(source, filter_member)
        elif not source.get_size():
            yield source.create_problem("empty", "it has 0 bytes")
        elif source.has_suffix(*RECORD_SUFFIXES):
            yield from _read_records(source)
        elif source.has_suffix(*CONTAINER_REASONS):
            for member in list_members(source, filter_member):
                yield from [member] if isinstance(member, Problem) else read_file(member, filter_member)
        else:
            yield from _read_document(source)
    except Exception as error:  # The parsers raise many types, and one damaged file must not end the scan.
        yield source.describe_error(error)


def list_members(container: Source, filter_member: MemberFilter) -> Iterator[Source | Problem]:
    """Yields what read_file would read next."""
    try:
        container = dataclasses.replace(container, approval=_create_file_approval(container))
    except Exception as error:
        yield container.describe_error(error)
    else:
        for item in iterate_members(container, filter_member):
            has_no_text = isinstance(item, Problem) and not is_supported(Source(Path(item.location)))
            yield dataclasses.replace(item, exceeds_limit=False) if isinstance(item, Problem) and has_no_text else item


def read_contracts(roots: Roots) -> Iterator[Contract | Problem]:
    """Yields the result of read_file for every file of list_files. Each file that needs an approval is quarantined."""
    for path in list_files(roots):
        for item in [path] if isinstance(path, Problem) else read_file(path):
            if isinstance(item, Contract) and path in list_roots(roots):
                item = dataclasses.replace(item, file_approval=None)
            yield item if isinstance(item, Problem) else check_quarantine(item, frozenset()) or item
            if isinstance(item, Contract) and item.file_approval:
                break


def _get_version(source: Source) -> tuple[int, ...]:
    status = storage.get_target_status(source.path)
    return status.st_ino, status.st_size, status.st_mtime_ns, status.st_ctime_ns


def _create_file_approval(source: Source, version: tuple[int, ...] | None = None) -> Approval | None:
    """Raises OSError if the file no longer has `version`, because the key would be that of another content."""
    reason = next((reason for suffix, reason in APPROVAL_REASONS.items() if source.has_suffix(suffix)), None)
    if source.member_names or not reason or source.is_for_exclusions:
        return source.approval
    digest = hashlib.sha256(CONTAINER_KEY_PREFIX if source.has_suffix(*CONTAINER_REASONS) else b"")
    with source.open_content() as file:
        while block := file.read(1 << 20):
            digest.update(block)
    if version and version != _get_version(source):
        raise OSError(errno.EAGAIN, "it has changed while it was read")
    return Approval(digest.hexdigest(), source.location, (reason,))


def _read_unsupported_file(source: Source, filter_member: MemberFilter) -> Iterator[Contract | Problem]:
    """With `is_for_exclusions`, a backup such as a.jsonl.bak is also read under its original name."""
    original = Source(source.path, (BACKUP_SUFFIX.sub("", source.path.name),), expansion_limit=MAXIMUM_CONTRACT_BYTES)
    try:
        content = source.read_content() if source.is_for_exclusions or source.member_names else None
    except OSError as error:  # An inaccessible video must not stop the trainer. The next scan tries it again.
        problem = source.describe_error(error)
        yield dataclasses.replace(problem, is_temporary=problem.is_temporary and is_supported(original))
        return
    if source.is_for_exclusions and content is None and is_supported(original):
        remedy = f"extract it or, if it is a backup, rename it to {original.member_names[0]!r}"
        raise LimitError(f"it exceeds {MAXIMUM_CONTRACT_BYTES >> 20} MiB; {remedy}")
    checksum = format_checksum(len(content), zlib.crc32(content)) if content else ""
    problem = source.create_problem("unsupported", "save it as .docx, .odt, .rtf, .pdf, .html, .txt or .jsonl")
    yield dataclasses.replace(problem, checksum=checksum)
    if source.is_for_exclusions and content and is_supported(original):
        for item in read_file(dataclasses.replace(original, content=content), filter_member):
            if isinstance(item, Problem) and item.location == original.location:  # --skip needs the file's path.
                yield dataclasses.replace(item, location=source.location)
            else:
                yield item


def _read_document(source: Source) -> Iterator[Contract | Problem]:
    if (content := source.read_content()) is None:
        raise LimitError(SIZE_PROBLEM)
    *_, suffix = source.location.lower().split(".")
    extraction = EXTRACTORS[f".{suffix}"](content, None if source.member_names else source.path)
    yield from (source.create_problem(kind, detail) for kind, detail in extraction.omissions.items())
    if extraction.text or not extraction.omissions:
        contract = Contract(
            _normalize_text(extraction.text.replace("\N{SOFT HYPHEN}", "").replace(SYMBOL_BULLET, "•")),
            source.location,
            Path(source.location).parent.name,
            linked_paths=extraction.linked_paths,
            doubts=extraction.doubts,
            approval_key=compute_approval_key(content, extraction),
            file_approval=source.approval,
            fields=source.fields,
            checksum=format_checksum(len(content), zlib.crc32(content)),
        )
        yield _check_contract(source.location, contract)


def _normalize_text(text: str) -> str:
    lines = io.StringIO(text.replace("\N{NO-BREAK SPACE}", " "), newline=None)
    return unicodedata.normalize("NFC", "\n".join(map(str.rstrip, lines))).strip()


def _check_contract(location: str, contract: Contract) -> Contract | Problem:
    if not contract.text:
        return Problem(location, "empty", "it has no text", fields=contract.fields)
    if "\0" in contract.text:
        return Problem(
            location, "unreadable", "it contains NUL characters; save the file as UTF-8", fields=contract.fields
        )
    contract.text.encode()  # Raises on the unpaired surrogates that JSON escapes and undecodable bytes produce.
    return contract


def _list_partitions(source: Source) -> Fields:
    """Returns the columns that a partitioned data set has in the names of its directories. They are never trained on.

    Except for Parquet, only the innermost run of such names counts, because the others can be above --data.
    """
    names = Path(source.location).absolute().parent.parts
    if not source.has_suffix(".parquet"):
        names = tuple(itertools.takewhile(lambda name: "=" in name, reversed(names)))[::-1]
    pairs = (name.split("=", 1) for name in names if "=" in name[1:])
    return tuple((urllib.parse.unquote(name).lower(), urllib.parse.unquote(value)) for name, value in pairs)


def _read_records(source: Source) -> Iterator[Contract | Problem]:
    version = None if source.member_names else _get_version(source)
    file_location, has_system_problem = source.location, False
    partitions = _list_partitions(source)
    row, get_approval = None, functools.cache(lambda: _create_file_approval(source, version))
    for row in iterate_rows(source):
        if isinstance(row, Problem):
            yield row
            continue
        location, cells = f"{file_location}:{row.number}", row.cells
        fields = (*source.fields, *partitions, *split_cells(row)[1])
        if isinstance(cells, str):
            yield Problem(location, "unreadable", cells, fields=fields, exceeds_limit=row.exceeds_limit)
            continue
        try:
            if _count_characters(record := dict(cells)) > MAXIMUM_CONTRACT_BYTES:
                raise LimitError(SIZE_PROBLEM)
            objective, text = _encode_record(record)
            is_pair = objective == "completion" and "prompt" in list_trained_names(record)
            if is_pair and record.get("system") and not has_system_problem:
                has_system_problem = True
                yield source.create_problem("partly unsupported", UNUSED_SYSTEM_DETAIL)
            metadata, groups = dict(partitions) | record, list_groups((*partitions, *cells))
            keys = (key for key in ("id", "type", "label") if not is_missing(metadata.get(key)))
            names = {key: _format_name(metadata[key]) for key in keys}
            identifier, kind = names.get("id") or location, names.get("type", "")
            values = text, identifier, kind, names.get("label"), objective, groups[-1] if groups else None
            contract = Contract(*values, file_approval=get_approval(), fields=fields, is_record=True)
            yield _check_contract(location, contract)
        except UnicodeError:
            yield Problem(location, "unreadable", "it has invalid bytes; save the file as UTF-8", fields=fields)
        except (ValueError, RecursionError) as error:
            yield Problem(
                location, "unreadable", str(error), fields=fields, exceeds_limit=isinstance(error, LimitError)
            )
    if row is None:
        yield source.create_problem("empty", "it has no records")


def _count_characters(value: object) -> int:
    if isinstance(value, str):
        return len(value)
    items = value.values() if isinstance(value, dict) else value if isinstance(value, list) else ()
    return sum(map(_count_characters, items))


def _format_name(value: object) -> str:
    """A table stores whole numbers as floats if one is missing. SQLite cannot store a surrogate escape."""
    text = str(int(value) if isinstance(value, float) and value.is_integer() else value)
    return text.encode(errors="backslashreplace").decode()


def _format_group(value: object) -> str | None:
    """Returns the same name for a "contract" in every format."""
    text = "" if is_missing(value) else _format_name(value).strip()
    return None if text in MISSING_GROUPS else re.sub(r"^(-?[0-9]+)\.0+$", r"\1", text)


def list_groups(fields: Fields) -> list[str]:
    """Returns each "contract" of a record: those of its directories and alternative cells, and then its own."""
    return list(filter(None, (_format_group(value) for name, value in fields if name.strip().lower() == "contract")))


def _encode_record(record: Any) -> tuple[str, str]:
    """Returns the objective and the text of a Contract."""
    match [record.get(name) for name in list_trained_names(record)]:
        case [str(text)]:
            return "text", _normalize_text(text)
        case [turns]:
            return "chat", encode_chat(_parse_system_prompt(record) + parse_messages(turns), record)
        case [str(prompt), str(completion)]:
            if not completion.strip():
                raise ValueError('"completion" is empty')
            return "completion", json.dumps({"prompt": prompt, "completion": completion}, ensure_ascii=False)
        case [context, response]:
            messages = parse_messages(context, is_trained=False) + parse_messages(response, "assistant")
            return "chat", encode_chat(_parse_system_prompt(record) + messages, record)
        case [instruction, completion, input_text, *histories]:
            history = [text for turns in histories for turn in turns if isinstance(turn, list) for text in turn]
            prompt = "".join(
                f"{part}\n\n" for part in (record.get("system"), *history, instruction, input_text) if part
            )
            return _encode_record({"prompt": prompt, "completion": completion})
    raise ValueError('it has neither "text", nor "messages", nor both "prompt" and "completion"')


def _parse_system_prompt(record: dict[str, Any]) -> list[dict[str, Any]]:
    return parse_messages(record.get("system") or [], "system")
