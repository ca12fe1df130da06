"""Reads contracts from documents and from JSON Lines files."""

import dataclasses
import gzip
import io
import json
import lzma
import unicodedata
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

from sparsemerge.documents.chat_records import encode_chat, parse_messages, remove_metadata
from sparsemerge.documents.decoding import detect_encoding, extract_decoded_text
from sparsemerge.documents.extraction import Doubt, Extraction, Problem, describe_access_error
from sparsemerge.documents.html import extract_html_file
from sparsemerge.documents.listing import Roots, list_files
from sparsemerge.documents.markdown import extract_markdown_text
from sparsemerge.documents.office import extract_office_text
from sparsemerge.documents.pdf import extract_pdf_text
from sparsemerge.documents.quarantine import check_quarantine, compute_approval_key
from sparsemerge.documents.renderers import RendererError

# Limits one document file or one JSON line, each of which is held in memory.
MAXIMUM_CONTRACT_BYTES = 256 << 20
ENCODING_PREFIX_BYTES = 128 << 10
JSON_LINES_OPENERS: dict[str, Callable[..., Any]] = {
    ".jsonl": open,
    ".ndjson": open,
    ".jsonl.gz": gzip.open,
    ".jsonl.xz": lzma.open,
}
SYMBOL_BULLET = "\uf0b7"  # Some writers omit its font.
RECORD_FORMS = 'a JSON object with "text", with "prompt" and "completion", or with "messages"'
OFFICE_SUFFIXES = [".docx", ".docm", ".dotx", ".dotm", ".doc", ".dot", ".odt", ".ott", ".rtf", ".wpd"]
EXTRACTORS: dict[str, Callable[[bytes, Path], Extraction]] = {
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

    @property
    def reasons(self) -> tuple[str, ...]:
        """The distinct reasons of `doubts`."""
        return tuple(sorted({doubt.reason for doubt in self.doubts}))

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


def is_json_lines(path: Path) -> bool:
    """Reports whether the file holds one contract per line."""
    return path.name.lower().endswith(tuple(JSON_LINES_OPENERS))


def read_file(path: Path) -> Iterator[Contract | Problem]:
    """Yields the contracts of one file, and a Problem for each part of it that is not used."""
    try:
        if not path.is_file():
            yield Problem(str(path), "unreadable", "not a regular file, or a broken link")
        elif is_json_lines(path):
            yield from _read_json_lines(path)
        elif path.suffix.lower() not in EXTRACTORS:
            yield Problem(str(path), "unsupported", "save it as .docx, .odt, .rtf, .pdf, .html, .txt or .jsonl")
        elif (size := path.stat().st_size) == 0:
            yield Problem(str(path), "empty", "it has 0 bytes")
        elif size > MAXIMUM_CONTRACT_BYTES:
            yield Problem(str(path), "unreadable", f"it exceeds {MAXIMUM_CONTRACT_BYTES >> 20} MiB; split it")
        else:
            extraction = EXTRACTORS[path.suffix.lower()](content := path.read_bytes(), path)
            yield from (Problem(str(path), kind, detail) for kind, detail in extraction.omissions.items())
            if extraction.text or not extraction.omissions:
                text = _normalize_text(extraction.text.replace("\N{SOFT HYPHEN}", "").replace(SYMBOL_BULLET, "•"))
                contract = Contract(text, str(path), path.parent.name, linked_paths=extraction.linked_paths)
                key = compute_approval_key(content, extraction)
                contract = dataclasses.replace(contract, doubts=extraction.doubts, approval_key=key)
                yield _check_contract(str(path), contract)
    except UnicodeDecodeError as error:
        yield Problem(str(path), "unreadable", f"byte {error.start} is not {error.encoding}; save the file as UTF-8")
    except Exception as error:  # The parsers raise many types, and one damaged file must not end the scan.
        if isinstance(error, OSError) and error.errno:
            yield describe_access_error(str(path), error)
        else:
            detail = f"{type(error).__name__}: {' '.join(str(error).split())}"
            yield Problem(str(path), "unreadable", detail, isinstance(error, RendererError | MemoryError))


def read_contracts(roots: Roots) -> Iterator[Contract | Problem]:
    """Yields the result of read_file for every file of list_files. Each file with doubts is quarantined."""
    for path in list_files(roots):
        for item in [path] if isinstance(path, Problem) else read_file(path):
            yield item if isinstance(item, Problem) else check_quarantine(item, frozenset()) or item


def _normalize_text(text: str) -> str:
    lines = io.StringIO(text.replace("\N{NO-BREAK SPACE}", " "), newline=None)
    return unicodedata.normalize("NFC", "\n".join(line.rstrip() for line in lines)).strip()


def _check_contract(location: str, contract: Contract) -> Contract | Problem:
    if not contract.text:
        return Problem(location, "empty", "it has no text")
    if "\0" in contract.text:
        return Problem(location, "unreadable", "it contains NUL characters; save the file as UTF-8")
    contract.text.encode()  # Raises on the unpaired surrogates that JSON escapes and undecodable bytes produce.
    return contract


def _read_json_lines(path: Path) -> Iterator[Contract | Problem]:
    opener = next(opener for suffix, opener in JSON_LINES_OPENERS.items() if path.name.lower().endswith(suffix))
    with opener(path, "rb") as file:
        prefix = file.read(ENCODING_PREFIX_BYTES)
        if prefix[-1:] >= b"\x80":  # The only character that is not ASCII may be incomplete.
            prefix += file.read(4)
    encoding, omissions = detect_encoding(prefix)
    yield from (Problem(str(path), kind, detail) for kind, detail in omissions.items())
    is_empty = True
    with opener(path, "rt", encoding=encoding, errors="surrogateescape") as file:
        for line_number, line in enumerate(iter(lambda: file.readline(MAXIMUM_CONTRACT_BYTES), ""), start=1):
            if line := line.lstrip("\N{BYTE ORDER MARK}").strip():
                is_empty = False
                yield _parse_record(f"{path}:{line_number}", line)
    if is_empty:
        yield Problem(str(path), "empty", "it has no records")


def _parse_record(location: str, line: str) -> Contract | Problem:
    try:
        record = json.loads(line)
        objective, text = _encode_record(record)
        fields = {key: str(record[key]) for key in ("id", "type", "label", "contract") if record.get(key) is not None}
        identifier, kind = fields.get("id") or location, fields.get("type", "")
        contract = Contract(text, identifier, kind, fields.get("label"), objective, fields.get("contract"))
        return _check_contract(location, contract)
    except (json.JSONDecodeError, UnicodeError, RecursionError) as error:
        return Problem(location, "unreadable", f"expected one JSON object per line, in UTF-8: {error}")
    except ValueError as error:
        return Problem(location, "unreadable", str(error))


def _encode_record(record: Any) -> tuple[str, str]:
    """Returns the objective and the text of a Contract."""
    match record:
        case {"text": str(text)}:
            return "text", _normalize_text(text)
        case {"messages": list(turns)} | {"conversations": list(turns)} | {"conversation": list(turns)}:
            return "chat", encode_chat(_parse_system_prompt(record) + parse_messages(turns), record)
        case {"prompt": str(prompt), "completion": str(completion)}:
            if not completion.strip():
                raise ValueError('"completion" is empty')
            return "completion", json.dumps({"prompt": prompt, "completion": completion}, ensure_ascii=False)
        case {"prompt": list() | str() as context, "completion": list() | str() as response}:
            messages = parse_messages(context, is_trained=False) + parse_messages(response, "assistant")
            return "chat", encode_chat(_parse_system_prompt(record) + messages, record)
        case {"instruction": str(instruction), "output": str(completion)}:
            turns = record["history"] if isinstance(record.get("history"), list) else []
            history = [text for turn in turns if isinstance(turn, list) for text in turn]
            prompt = "".join(
                f"{part}\n\n" for part in (record.get("system"), *history, instruction, record.get("input")) if part
            )
            return _encode_record({"prompt": prompt, "completion": completion})
    raise ValueError(f"expected {RECORD_FORMS}")


def _parse_system_prompt(record: dict[str, Any]) -> list[dict[str, Any]]:
    return parse_messages(record.get("system") or [], "system")
