"""Splits an email into its headers and parts, as leniently as a mail program. No header decides whether it is read."""

import binascii
import codecs
import collections
import contextlib
import email.errors
import email.policy
import itertools
import re
from collections.abc import Iterator
from email.message import Message
from typing import Any, NamedTuple

from sparsemerge.documents.decoding import decode_charset
from sparsemerge.documents.extraction import Fields
from sparsemerge.documents.spellings import list_decodings, split_addresses

# The field that exclusions match, by header.
ADDRESS_HEADERS = {prefix + name: name for name in ("from", "to", "cc", "bcc") for prefix in ("", "resent-")}
ADDRESS_HEADERS["sender"] = "from"
# The suffix of a part whose name has none, by content type.
SUFFIXES = {
    "text/plain": ".txt",
    "text/html": ".html",
    "text/markdown": ".md",
    "text/csv": ".csv",
    **dict.fromkeys(["text/rtf", "application/rtf"], ".rtf"),
    "application/pdf": ".pdf",
    "application/msword": ".doc",
    "application/vnd.openxmlformats-officedocument.wordprocessingml.document": ".docx",
    "application/vnd.oasis.opendocument.text": ".odt",
    **dict.fromkeys(["application/zip", "application/x-zip-compressed"], ".zip"),
}
EMAIL_TYPES = ("attached-message/rfc822", "attached-message/global")
# A charset applies only to these, because some programs declare one for every attachment.
TEXT_SUFFIXES = (".txt", ".md", ".html", ".htm", ".xhtml", ".csv", ".tsv", ".json", ".jsonl", ".ndjson")
HEADER_LINE = re.compile(rb"([!-9;-~]+)[ \t]*:")
# A body without an empty line before it can have lines such as "Note: a", but hardly these.
STANDARD_HEADER_LINE = re.compile(
    rb"(?i)(from|to|b?cc|sender|subject|keywords|date|mime-version|message-id|(content|resent|x)-[\w-]+)[ \t]*:"
)
# A mailing list appends its footer to the encoded body. A paragraph of whole groups of base64 continues the body.
FOOTER_HEADING = rb"(?:[A-Z]?[a-z]{1,20}|[A-Z]{1,20}|[0-9]{1,20})(?:\r?\n|\Z)"
BASE64_PARAGRAPH = rb"(?!" + FOOTER_HEADING + rb")"
BASE64_PARAGRAPH += rb"(?:(?:[A-Za-z0-9+/]{2}[A-Za-z0-9+/=]{2})++(?:\r?\n|\Z))++(?:\r?\n|\Z)"
BASE64_END = re.compile(rb"=(?:\r?\n){2,}+(?!" + BASE64_PARAGRAPH + rb")|\n[-_]{2}")
HEADER_END = re.compile(rb"\n\r?\n|\r\r(?!\n)|\Z")
WORD_START = r"=\?[^?\s]*+\?[bq]\?"
# A word ends before the start of the next one, so the time is linear even if none is terminated.
ENCODED_WORD = re.compile(
    rf"=\?([^?\s*]*+)[^?\s]*+\?([bq])\?((?:(?!\?=|{WORD_START}).)*+)\?=(?:\s+(?={WORD_START}))?", re.IGNORECASE
)
# An unquoted name can have a semicolon, so it ends only at the next parameter.
UNQUOTED_NAME = re.compile(r'(?i);\s*+(?:file)?name\s*+=\s*+([^"].*?)(?=;\s*+(?:[\w*-]++=|$)|$)')
FLOWED_LINE_END = re.compile(r"(?<!^--) \n(?=[^\n>])", re.MULTILINE)


class EmailPart(NamedTuple):
    """A body or an attachment. `name` has surrogate escapes for bytes of an unknown encoding.

    Exclusions also match `other_names`, which another mail program would show.
    """

    name: str
    other_names: tuple[str, ...]
    content: bytes
    omissions: dict[str, str]


class _RawHeaderPolicy(email.policy.Compat32):
    def header_fetch_parse(self, name: str, value: str) -> str:
        """Only unfolds. The default policy drops the rest of a header at a defect, or raises any exception."""
        return re.sub("[\r\n]", "", value).strip()


class _Part(Message):
    def get_content_type(self) -> str:
        """Keeps the parser out of an attached email, because it would ignore the transfer encoding."""
        return re.sub("^message/", "attached-message/", re.split(r"[\s(]", super().get_content_type())[0])

    def get_param(self, param: str, failobj: Any = None, header: str = "content-type", unquote: bool = True) -> Any:
        """Returns text instead of the triple of RFC 2231."""
        try:
            value = super().get_param(param, failobj, header, unquote)
        except (TypeError, ValueError):  # The continuations of some parameter are numbered inconsistently.
            match = re.search(rf'(?i);\s*{param}[*\d]*=\s*(?:"([^"]*)"|([^;]*))', self.get(header, ""))
            return match[1] or match[2] if match else failobj
        return _decode_parameter(value) if isinstance(value, tuple) else value


def _decode_parameter(value: tuple[Any, ...]) -> str:
    """`value` has the charset, language and bytes of RFC 2231. Surrogate escapes occur among the latter."""
    return _decode_word(bytes(ord(character) & 0xFF for character in value[2]), value[0] or "")


def parse_email(content: bytes) -> tuple[Fields, list[EmailPart]]:
    """Returns the fields that exclusions match, and the parts. Raises ValueError if `content` is no email."""
    content, line_count = _repair_headers(content.removeprefix(codecs.BOM_UTF8).lstrip(b"\r\n"))
    message = _parse_part(content)
    if not any(name in message for name in ("from", "date", "subject", "content-type")):
        raise ValueError("it has no email headers")
    fields: list[tuple[str, object]] = []
    for name in ("subject", "keywords"):
        texts = [text for value in message.get_all(name, [""]) for text in list_decodings(_decode_header(value))]
        fields.append((name, texts + [item for text in texts if name == "keywords" for item in text.split(",")]))
    for header, name in ADDRESS_HEADERS.items():
        for text in (text for value in message.get_all(header, []) for text in list_decodings(_decode_header(value))):
            fields.append((name, [text, *sorted(split_addresses(text))]))
    parts, counts = [], collections.Counter[str]()
    for part in _list_leaves(message):
        name = _get_part_name(part)
        counts[name] += 1
        if _is_body(part) and counts[name] > 1:
            name = name.replace(".", f"-{counts[name]}.")
        parts.append(EmailPart(name, tuple(_list_file_names(part)[1:]), *_decode_part(part, name)))
    if line_count and parts:
        detail = f"{line_count} lines before its last header are not read; put an empty line before the body"
        parts[0].omissions.setdefault("possibly garbled", detail)
    return tuple(fields), parts


def _parse_part(content: bytes) -> Message:
    return email.message_from_bytes(content, _Part, policy=_RawHeaderPolicy())


def _repair_part(part: Any) -> Any:
    """Parses a part again if the parser has ended its headers at an irregular line."""
    if part.is_multipart() or not any(
        isinstance(item, email.errors.MissingHeaderBodySeparatorDefect) for item in part.defects
    ):
        return part
    headers = "".join(f"{name}: {value}\n" for name, value in part.raw_items())
    del part["content-transfer-encoding"]
    return _parse_part(_repair_headers(headers.encode(errors="surrogateescape") + part.get_payload(decode=True))[0])


def _repair_headers(content: bytes) -> tuple[bytes, int]:
    """Makes a line without a name continue its header. The parser would take all later headers for the body.

    Also returns the number of such lines that could belong to the body.
    """
    end = next(HEADER_END.finditer(content)).start()
    lines = content[:end].splitlines(keepends=True)
    pairs = enumerate(itertools.pairwise([b"", *lines]))
    indices = (
        index
        for index, (previous, line) in pairs
        if STANDARD_HEADER_LINE.match(line) or previous.rstrip().endswith(b";")
    )
    last_index = max(indices, default=-1)
    if not any(map(HEADER_LINE.match, lines[: last_index + 1])):
        return content, 0
    line_count = sum(
        not (HEADER_LINE.match(line) or line[:1] in b" \t" or previous.rstrip().endswith(b";"))
        for previous, line in itertools.pairwise(lines[: last_index + 1])
    )
    for index, line in enumerate(lines[: last_index + 1]):
        match = HEADER_LINE.match(line)
        lines[index] = match[1] + b":" + line[match.end() :] if match else line if line[:1] in b" \t" else b" " + line
    return b"".join([*lines, content[end:]]), line_count


def _decode_header(value: str) -> str:
    """Decodes the encoded words of RFC 2047, also where a character continues in the next word."""
    runs: list[tuple[str, bytearray]] = []
    for charset, content in _split_header(value):
        if runs and runs[-1][0] == charset:
            runs[-1][1].extend(content)
        elif content:
            runs.append((charset, bytearray(content)))
    return "".join(_decode_word(bytes(content), charset) for charset, content in runs)


def _split_header(value: str) -> Iterator[tuple[str, bytes]]:
    position = 0
    for match in ENCODED_WORD.finditer(value):
        yield "", value[position : match.start()].encode(errors="surrogateescape")
        content, position = match[3].encode(errors="surrogateescape"), match.end()
        yield match[1].lower(), _decode_base64(content) if match[2] in "bB" else binascii.a2b_qp(content, header=True)
    yield "", value[position:].encode(errors="surrogateescape")


def _decode_word(content: bytes, charset: str) -> str:
    """Bytes that do not fit `charset` become surrogate escapes, which exclusions match in every code page."""
    with contextlib.suppress(ValueError, LookupError):
        return decode_charset(content, charset or ("iso-2022-jp" if b"\x1b$" in content else "utf-8"))
    return content.decode("ascii", "surrogateescape")


def _decode_base64(content: bytes) -> bytes:
    """Accepts any padding, also between concatenated blocks."""
    blocks = re.sub(rb"[^A-Za-z0-9+/=]+", b"", content).split(b"=")
    return b"".join(binascii.a2b_base64(block[: len(block) - (len(block) % 4 == 1)] + b"==") for block in blocks)


def _list_leaves(part: Any) -> list[Message]:
    """Prefers an HTML body, because its plain alternative does not show which text is struck or hidden."""
    if not part.is_multipart():
        return [part]
    children = [_list_leaves(_repair_part(child)) for child in part.get_payload()]
    if part.get_content_subtype() == "alternative" and any(map(_has_html_body, children)):
        children = [
            leaves if _has_html_body(leaves) else [leaf for leaf in leaves if not _is_body(leaf)] for leaves in children
        ]
    return [leaf for leaves in children for leaf in leaves]


def _has_html_body(parts: list[Any]) -> bool:
    return any(_is_body(part) and part.get_content_subtype() == "html" and part.get_payload().strip() for part in parts)


def _is_body(part: Message) -> bool:
    is_attachment = _list_file_names(part) or part.get_content_disposition() == "attachment"
    return not is_attachment and part.get_content_type() in ("text/plain", "text/html")


def _list_file_names(part: Any) -> list[str]:
    """Returns all that its headers give, in the order of precedence: a name of RFC 2231 has no lost characters."""
    names = []
    for header, key in (("content-disposition", "filename"), ("content-type", "name")):
        with contextlib.suppress(TypeError, ValueError):  # get_param accepts inconsistent continuations.
            values = (value for name, value in part.get_params([], header) if name.lower() == key)
            names += [_decode_parameter(value) for value in values if isinstance(value, tuple)]
        names += [*UNQUOTED_NAME.findall(part.get(header, "")), str(part.get_param(key, "", header))]
    return list(dict.fromkeys(filter(None, (_decode_header(name).strip() for name in names))))


def _get_part_name(part: Message) -> str:
    name = next(iter(_list_file_names(part)), "body" if _is_body(part) else "attachment")
    if part.get_content_type() in EMAIL_TYPES:
        return name if name.lower().endswith(".eml") else f"{name}.eml"
    return name if re.search(r"\.[A-Za-z]\w{1,6}$", name) else name + SUFFIXES.get(part.get_content_type(), "")


def _decode_part(part: Any, name: str) -> tuple[bytes, dict[str, str]]:
    """Returns its content and omissions. Declared text gets the byte order mark of UTF-8, which overrides HTML's."""
    if part.get_content_maintype() == "multipart":
        return b"", {"unreadable": "the boundary between its parts is missing; save the email again"}
    encoding = re.split(r"[\s;(]", part.get("content-transfer-encoding", "").lower().strip('"'))[0]
    del part["content-transfer-encoding"]
    part["content-transfer-encoding"] = "8bit" if encoding == "base64" else encoding
    content, omissions = part.get_payload(decode=True) or b"", {}
    content = _decode_base64(BASE64_END.split(content, 1)[0]) if encoding == "base64" else content
    if not name.lower().endswith(TEXT_SUFFIXES):
        return content, {}
    charset = str(part.get_param("charset") or "us-ascii").strip().lower()
    try:
        if charset not in ("us-ascii", "ascii") and content:
            content = decode_charset(content, charset).removeprefix("\N{BYTE ORDER MARK}").encode("utf-8-sig")
    except (ValueError, LookupError):
        if not content.isascii():
            omissions["possibly garbled"] = f"it is not in its declared charset {charset!r}, so that is ignored"
    if str(part.get_param("format")).lower() == "flowed":
        text = re.sub(r"(?m)^(\ufeff?) ", r"\1", content.decode(errors="surrogateescape").replace("\r\n", "\n"))
        text = FLOWED_LINE_END.sub("" if str(part.get_param("delsp")).lower() == "yes" else " ", text)
        content = text.encode(errors="surrogateescape")
    return content, omissions
