"""Detects the tracked deletions of a .doc file, which LibreOffice can keep in the result of a field.

The structures are those of Microsoft's specification [MS-DOC].
"""

import io
import struct

import olefile

# Of Word 97. The offsets are those in the file information block.
MINIMUM_VERSION, FORMATTING_PAGES_OFFSET, ENCRYPTION_FLAG, SECOND_TABLE_FLAG = 0xC1, 0xFA, 0x100, 0x200
PAGE_BYTES, DELETION_PROPERTY = 512, 0x0800
# By the top three bits of a property's code. With None, the first byte is the length of the rest.
OPERAND_BYTES = (1, 1, 2, 4, 2, 2, None, 3)


def has_tracked_deletions(content: bytes) -> bool:
    """Returns False for other and damaged files, which LibreOffice repairs or refuses."""
    try:
        with olefile.OleFileIO(io.BytesIO(content)) as storage:
            document = storage.openstream("WordDocument").read()
            version, flags = struct.unpack_from("<2xH6xH", document)
            if version < MINIMUM_VERSION or flags & ENCRYPTION_FLAG:
                return False
            table = storage.openstream("1Table" if flags & SECOND_TABLE_FLAG else "0Table").read()
        offset, size = struct.unpack_from("<II", document, FORMATTING_PAGES_OFFSET)
        page_count = (size - 4) // 8
        for number in struct.unpack_from(f"<{page_count}I", table, offset + 4 * page_count + 4):
            page = document[number * PAGE_BYTES : (number + 1) * PAGE_BYTES]
            positions = (2 * page[4 * (page[-1] + 1) + index] for index in range(page[-1]))
            if any(start and _is_deleted(page[start + 1 : start + 1 + page[start]]) for start in positions):
                return True
    except (OSError, ValueError, IndexError, struct.error):
        pass
    return False


def _is_deleted(properties: bytes) -> bool:
    position = 0
    while position + 2 < len(properties):
        code, operand = struct.unpack_from("<HB", properties, position)
        if code == DELETION_PROPERTY:
            return bool(operand & 1)
        position += 2 + (OPERAND_BYTES[code >> 13] or 1 + operand)
    return False
