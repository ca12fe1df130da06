"""Lists the members of ZIP archives, and the body and the attachments of emails."""

import codecs
import contextlib
import dataclasses
import email.policy
import email.utils
import functools
import os
import stat
import zipfile
from collections.abc import Callable, Iterator
from email.message import Message
from typing import Any, NamedTuple

import webencodings

from sparsemerge.documents.extraction import MEMBER_PATH_FIELD, Fields, Problem
from sparsemerge.documents.listing import METADATA_DIRECTORY, METADATA_FILE, RETENTION_DIRECTORY
from sparsemerge.documents.sources import MAXIMUM_CONTRACT_BYTES, MemberFilter, Source

# The reason for quarantine, by suffix.
CONTAINER_REASONS = {".zip": "archive", ".eml": "email"}
MAXIMUM_DEPTH = 4
# At each depth, the members of a file may total the larger of these: a multiple of its size, and a number of bytes.
MAXIMUM_EXPANSION_RATIO, MINIMUM_EXPANSION_LIMIT = 100, 64 << 20
ENCRYPTION_FLAG, UTF_8_FLAG = 0x1, 0x800
ADDRESS_HEADERS = ("from", "to", "cc", "bcc")


class _Member(NamedTuple):
    name: str
    size: int
    read_content: Callable[[], bytes]
    fields: Fields = ()


def check_member(member: Source) -> Problem | None:
    """Is the default MemberFilter, which skips the directories that a listing of files skips."""
    for name in member.member_names[-1].split("/")[:-1]:
        if RETENTION_DIRECTORY.match(name) or name.startswith("."):
            return member.create_problem("skipped", f"{name!r} can hold deleted files or earlier versions")
    return None


def iterate_members(source: Source, filter_member: MemberFilter) -> Iterator[Source | Problem]:
    """Checks the limits before it extracts anything. It writes no file, and does not open nested containers."""
    try:
        with source.open_content() as file:
            if len(source.member_names) >= MAXIMUM_DEPTH:
                raise ValueError(f"containers are nested more than {MAXIMUM_DEPTH} deep; extract it")
            members = list(_list_archive(zipfile.ZipFile(file)) if source.has_suffix(".zip") else _list_email(source))
            limit = max(MINIMUM_EXPANSION_LIMIT, MAXIMUM_EXPANSION_RATIO * source.get_size())
            limit = source.expansion_limit if source.member_names else limit
            if (total_size := sum(member.size for member in members)) > limit:
                raise ValueError(f"it expands to {total_size} bytes, expected at most {limit}; extract it")
            if not members:
                yield source.create_problem("empty", "it has no files")
            for member in members:
                yield _extract_member(source, member, limit * member.size // (total_size or 1), filter_member)
    except Exception as error:
        yield source.describe_error(error)


def _extract_member(parent: Source, member: _Member, limit: int, filter_member: MemberFilter) -> Source | Problem:
    name = "/".join(part for part in member.name.replace("\\", "/").split("/") if part not in ("", ".", ".."))
    names = (*parent.member_names, name or "unnamed")
    # Without the suffixes, a pattern for a directory also matches the archive that was made of it.
    parts = [os.path.realpath(parent.path), *names]
    paths = {"/".join(parts), "/".join([*(part.rpartition(".")[0] for part in parts[:-1]), parts[-1]])}
    fields = (*parent.fields, *member.fields, *((MEMBER_PATH_FIELD, path) for path in sorted(paths)))
    source = Source(parent.path, names, b"", fields, parent.approval, limit)
    try:
        if problem := filter_member(source):
            return problem
        if member.size > MAXIMUM_CONTRACT_BYTES:
            raise ValueError(f"it exceeds {MAXIMUM_CONTRACT_BYTES >> 20} MiB; extract it")
        return dataclasses.replace(source, content=member.read_content())
    except Exception as error:
        return source.describe_error(error)


def _list_archive(archive: zipfile.ZipFile) -> Iterator[_Member]:
    for entry in archive.infolist():
        name = entry.filename.replace("\\", "/")
        with contextlib.suppress(UnicodeError):  # macOS and Linux can write UTF-8 without its flag.
            name = name if entry.flag_bits & UTF_8_FLAG else name.encode("cp437").decode()
        *directories, base_name = name.split("/")
        is_metadata = METADATA_FILE.match(base_name) or any(map(METADATA_DIRECTORY.match, directories))
        if base_name and not is_metadata and not stat.S_ISLNK(entry.external_attr >> 16):
            yield _Member(name, entry.file_size, functools.partial(_read_entry, archive, entry))


def _read_entry(archive: zipfile.ZipFile, entry: zipfile.ZipInfo) -> bytes:
    """Only with these methods does zipfile stop decompressing at the size that the archive declares."""
    if entry.flag_bits & ENCRYPTION_FLAG:
        raise ValueError("it has a password; extract it")
    if entry.compress_type not in (zipfile.ZIP_STORED, zipfile.ZIP_DEFLATED):
        raise ValueError(f"it has the compression method {entry.compress_type}, expected deflate; extract it")
    with archive.open(entry) as file:
        return file.read(entry.file_size + 1)


def _list_email(source: Source) -> Iterator[_Member]:
    """Prefers an HTML body, because its plain alternative does not show which text is struck or hidden."""
    if source.get_size() > MAXIMUM_CONTRACT_BYTES:
        raise ValueError(f"it exceeds {MAXIMUM_CONTRACT_BYTES >> 20} MiB; save its attachments")
    with source.open_content() as file:
        message = email.message_from_bytes(file.read().removeprefix(codecs.BOM_UTF8), policy=email.policy.default)
    if not any(name in message for name in ("from", "date", "subject", "content-type")):
        raise ValueError("it has no email headers")
    fields: list[tuple[str, object]] = [(name, str(message.get(name, ""))) for name in ("subject", "keywords")]
    fields += [(name, email.utils.getaddresses(message.get_all(name, []))) for name in ADDRESS_HEADERS]
    parts = list(_iterate_parts(message))
    bodies = [part for part in parts if not part.get_filename() and part.get_content_disposition() != "attachment"]
    has_html = any(part.get_content_type() == "text/html" for part in bodies)
    for part in parts:
        content_type, name = part.get_content_type(), part.get_filename() or "attachment"
        if content_type == "message/rfc822":
            name = f"{name.removesuffix('.eml')}.eml"
        elif part in bodies and content_type in ("text/html", "text/plain"):
            if has_html and content_type == "text/plain":
                continue
            name = "body.html" if has_html else "body.txt"
        yield _Member(name, len(content := _decode_part(part)), functools.partial(bytes, content), tuple(fields))


def _iterate_parts(message: Any) -> Iterator[Message]:
    """Does not enter an attached email."""
    if message.get_content_maintype() == "multipart" and message.is_multipart():
        for part in message.iter_parts():
            yield from _iterate_parts(part)
    else:
        yield message


def _decode_part(part: Any) -> bytes:
    """Text in a declared encoding becomes UTF-8 with a byte order mark, which overrides a declaration in HTML."""
    if part.is_multipart():
        return b"".join(item.as_bytes() for item in part.get_payload())
    content: bytes = part.get_payload(decode=True) or b""
    if part.get_content_maintype() == "text" and not part.get_filename():
        with contextlib.suppress(UnicodeError):
            if (label := part.get_content_charset("us-ascii")) != "us-ascii" and (codec := webencodings.lookup(label)):
                return str(content.decode(codec.codec_info.name)).encode("utf-8-sig")
    return content
