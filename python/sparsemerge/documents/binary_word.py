"""Erases the tracked deletions of a .doc file, which LibreOffice would keep in the result of a field.

The structures are those of Microsoft's specification [MS-DOC].
"""

import io
import itertools
import struct
from collections.abc import Iterator

import numpy
import olefile

# Of Word 97. The offsets are those in the file information block.
MINIMUM_VERSION, FORMATTING_PAGES_OFFSET, PIECE_TABLE_OFFSET = 0xC1, 0xFA, 0x1A2
ENCRYPTION_FLAG, SECOND_TABLE_FLAG, COMPRESSION_FLAG = 0x100, 0x200, 1 << 30
PAGE_BYTES, DELETION_PROPERTY, OPTIONAL_HYPHEN = 512, 0x0800, 0x1F
# LibreOffice and OpenOffice write this where Word identifies the program that has created and revised the file.
LIBREOFFICE_SIGNATURE, SIGNATURE_OFFSET = b"Caolan80", 0x22
# By the top three bits of a property's code. With None, the first byte is the length of the rest.
OPERAND_BYTES = (1, 1, 2, 4, 2, 2, None, 3)


def erase_deleted_text(content: bytes) -> tuple[bytes, bool]:
    """Replaces each deleted printable character by an optional hyphen. Other and damaged files stay unchanged.

    Also reports whether a deleted field may remain. Word marks each deleted character, but LibreOffice does not.
    """
    try:
        with olefile.OleFileIO(file := io.BytesIO(content), write_mode=True) as storage:
            document = bytearray(storage.openstream("WordDocument").read())
            version, flags = struct.unpack_from("<2xH6xH", document)
            if version < MINIMUM_VERSION or flags & ENCRYPTION_FLAG:
                return content, False
            table = storage.openstream("1Table" if flags & SECOND_TABLE_FLAG else "0Table").read()
            if not (deletions := list(_list_deleted_ranges(document, table))):
                return content, False
            is_deleted = numpy.zeros(len(document), bool)
            for start, end in deletions:
                is_deleted[start:end] = True
            for start, count, width in _list_pieces(document, table):
                codes = numpy.frombuffer(document, f"<u{width}", count, start)
                codes[is_deleted[start : start + count * width : width] & (codes >= ord(" "))] = OPTIONAL_HYPHEN
            storage.write_stream("WordDocument", bytes(document))
            return file.getvalue(), document.startswith(LIBREOFFICE_SIGNATURE, SIGNATURE_OFFSET)
    except (OSError, ValueError, IndexError, struct.error):  # LibreOffice repairs or refuses it.
        return content, False


def _list_deleted_ranges(document: bytearray, table: bytes) -> Iterator[tuple[int, int]]:
    """Yields offsets into `document`."""
    offset, size = struct.unpack_from("<II", document, FORMATTING_PAGES_OFFSET)
    page_count = (size - 4) // 8
    for number in struct.unpack_from(f"<{page_count}I", table, offset + 4 * page_count + 4):
        page = document[number * PAGE_BYTES : (number + 1) * PAGE_BYTES]
        boundaries = struct.unpack_from(f"<{page[-1] + 1}I", page)
        for index, (start, end) in enumerate(itertools.pairwise(boundaries)):
            position = 2 * page[4 * len(boundaries) + index]
            if position and _is_deleted(page[position + 1 : position + 1 + page[position]]):
                yield start, end


def _is_deleted(properties: bytearray) -> bool:
    position = 0
    while position + 2 < len(properties):
        code, operand = struct.unpack_from("<HB", properties, position)
        if code == DELETION_PROPERTY:
            return bool(operand & 1)
        position += 2 + (OPERAND_BYTES[code >> 13] or 1 + operand)
    return False


def _list_pieces(document: bytearray, table: bytes) -> Iterator[tuple[int, int, int]]:
    """Yields the offset, the character count and the bytes per character of each piece of the text."""
    (offset,) = struct.unpack_from("<I", document, PIECE_TABLE_OFFSET)
    while table[offset] == 1:  # Lists of properties precede the pieces.
        offset += 3 + struct.unpack_from("<H", table, offset + 1)[0]
    count = (struct.unpack_from("<I", table, offset + 1)[0] - 4) // 12
    boundaries = struct.unpack_from(f"<{count + 1}I", table, offset + 5)
    for index, (first, last) in enumerate(itertools.pairwise(boundaries)):
        (start,) = struct.unpack_from("<2xI", table, offset + 9 + 4 * count + 8 * index)
        yield (
            ((start - COMPRESSION_FLAG) // 2, last - first, 1) if start & COMPRESSION_FLAG else (start, last - first, 2)
        )
