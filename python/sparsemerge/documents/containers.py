"""Lists the members of ZIP archives, and the body and the attachments of emails."""

import contextlib
import dataclasses
import functools
import os
import stat
import struct
import zipfile
import zlib
from collections.abc import Callable, Iterator
from typing import NamedTuple

from sparsemerge.documents.emails import parse_email
from sparsemerge.documents.extraction import MEMBER_PATH_FIELD, Fields, LimitError, Problem, format_checksum
from sparsemerge.documents.listing import METADATA_DIRECTORY, METADATA_FILE, RETENTION_DIRECTORY
from sparsemerge.documents.sources import MAXIMUM_CONTRACT_BYTES, MemberFilter, Source
from sparsemerge.documents.spellings import list_decodings

# The reason for quarantine, by suffix.
CONTAINER_REASONS = {".zip": "archive", ".eml": "email"}
MAXIMUM_DEPTH = 4
# At each depth, the members of a file may total the larger of these: a multiple of its size, and a number of bytes.
MAXIMUM_EXPANSION_RATIO, MINIMUM_EXPANSION_LIMIT = 100, 64 << 20
ENCRYPTION_FLAG, UTF_8_FLAG = 0x1, 0x800
UNICODE_PATH_FIELD = 0x7075


class _Member(NamedTuple):
    """Exclusions also match `raw_name` and `other_names`, whose undecoded bytes are surrogate escapes."""

    name: str
    size: int
    read_content: Callable[[], bytes]
    raw_name: str
    fields: Fields = ()
    omissions: tuple[tuple[str, str], ...] = ()
    other_names: tuple[str, ...] = ()
    checksum: str = ""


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
                raise LimitError(f"containers are nested more than {MAXIMUM_DEPTH} deep; extract it")
            members = list(_list_archive(zipfile.ZipFile(file)) if source.has_suffix(".zip") else _list_email(source))
            limit = max(MINIMUM_EXPANSION_LIMIT, MAXIMUM_EXPANSION_RATIO * source.get_size())
            limit = source.expansion_limit if source.member_names else limit
            if (total_size := sum(member.size for member in members)) > limit:
                raise LimitError(f"it expands to {total_size} bytes, expected at most {limit}; extract it")
            if not members:
                yield source.create_problem("empty", "it has no files")
            for member in members:
                item = _extract_member(source, member, limit * member.size // (total_size or 1), filter_member)
                if isinstance(item, Source):
                    yield from (item.create_problem(kind, detail) for kind, detail in member.omissions)
                yield from [item] if member.size or not member.omissions else []
    except Exception as error:
        yield source.describe_error(error)


def _extract_member(parent: Source, member: _Member, limit: int, filter_member: MemberFilter) -> Source | Problem:
    names, paths = (*parent.member_names, _normalize_name(member.name)), set[str]()
    for name in {member.name}.union(*map(list_decodings, [member.raw_name, *member.other_names])):
        # Without the suffixes, a pattern for a directory also matches the archive that was made of it.
        parts = [os.path.realpath(parent.path), *parent.member_names, _normalize_name(name)]
        paths |= {"/".join(parts), "/".join([*(part.rpartition(".")[0] for part in parts[:-1]), parts[-1]])}
    fields = (*parent.fields, *member.fields, *((MEMBER_PATH_FIELD, path) for path in sorted(paths)))
    source = Source(parent.path, names, b"", fields, parent.approval, limit)
    try:
        if problem := filter_member(source):
            return problem
        if member.size > MAXIMUM_CONTRACT_BYTES:
            raise LimitError(f"it exceeds {MAXIMUM_CONTRACT_BYTES >> 20} MiB; extract it")
        return dataclasses.replace(source, content=member.read_content())
    except Exception as error:
        return dataclasses.replace(source.describe_error(error), checksum=member.checksum)


def _normalize_name(name: str) -> str:
    return "/".join(part for part in name.replace("\\", "/").split("/") if part not in ("", ".", "..")) or "unnamed"


def _list_archive(archive: zipfile.ZipFile) -> Iterator[_Member]:
    for entry in archive.infolist():
        name, raw_name = _decode_entry_name(entry)
        *directories, base_name = name.replace("\\", "/").split("/")
        if not base_name or METADATA_FILE.match(base_name) or any(map(METADATA_DIRECTORY.match, directories)):
            continue
        if stat.S_ISLNK(entry.external_attr >> 16):
            yield _Member(name, 0, bytes, raw_name, omissions=(("skipped", "it is a symbolic link"),))
        else:
            read_content = functools.partial(_read_entry, archive, entry)
            checksum = format_checksum(entry.file_size, entry.CRC)
            yield _Member(name, entry.file_size, read_content, raw_name, checksum=checksum)


def _decode_entry_name(entry: zipfile.ZipInfo) -> tuple[str, str]:
    """Returns the name and the raw name. Without the flag for UTF-8, it is in the code page of the writer's system."""
    name = entry.orig_filename.partition("\0")[0]
    if entry.flag_bits & UTF_8_FLAG:
        return name, name
    content, extra = name.encode("cp437"), entry.extra
    with contextlib.suppress(UnicodeError):  # macOS and Linux can write UTF-8 without its flag.
        name = content.decode()
    while len(extra) >= 4:
        kind, size = struct.unpack_from("<HH", extra)
        if kind == UNICODE_PATH_FIELD and size > 5 and extra[4:9] == struct.pack("<BI", 1, zlib.crc32(content)):
            name = extra[9 : 4 + size].decode(errors="replace")
        extra = extra[4 + size :]
    return name, content.decode("ascii", "surrogateescape")


def _read_entry(archive: zipfile.ZipFile, entry: zipfile.ZipInfo) -> bytes:
    """Only with these methods does zipfile stop decompressing at the size that the archive declares."""
    if entry.flag_bits & ENCRYPTION_FLAG:
        raise ValueError("it has a password; extract it")
    if entry.compress_type not in (zipfile.ZIP_STORED, zipfile.ZIP_DEFLATED):
        raise LimitError(f"it has the compression method {entry.compress_type}, expected deflate; extract it")
    with archive.open(entry) as file:
        return file.read(entry.file_size + 1)


def _list_email(source: Source) -> Iterator[_Member]:
    if (content := source.read_content()) is None:
        raise LimitError(f"it exceeds {MAXIMUM_CONTRACT_BYTES >> 20} MiB; save its attachments")
    fields, parts = parse_email(content)
    for raw_name, other_names, content, omissions in parts:
        name, read_content = list_decodings(raw_name)[0], functools.partial(bytes, content)
        yield _Member(name, len(content), read_content, raw_name, fields, tuple(omissions.items()), other_names)
