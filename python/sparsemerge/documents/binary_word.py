"""Prepares a binary Word file for anydoc, which would return hidden text and lose symbols, numbers and text boxes.

The offsets, and the names in comments, are those of [MS-DOC].
"""

import bisect
import collections
import io
import itertools
import re
import struct
from collections.abc import Iterator

import numpy
import olefile

from sparsemerge.documents.covers import mark_office_art
from sparsemerge.documents.extraction import is_illegible
from sparsemerge.documents.symbol_fonts import SYMBOL_FONTS, decode_symbol

# The identifiers of properties (Sprm).
DELETED, VANISH, DOUBLE_STRIKE, SIZE, FONT, SYMBOL, STYLE = 0x0800, 0x083C, 0x2A53, 0x4A43, 0x4A4F, 0x6A09, 0x4A30
COLOR, INDEXED_COLOR, HIGHLIGHT, SHADING, INDEXED_SHADING = 0x6870, 0x2A42, 0x2A0C, 0xCA71, 0x4866
PARAGRAPH_SHADING, INDEXED_PARAGRAPH_SHADING, CELL_SHADINGS, INDEXED_CELL_SHADINGS = 0xC64D, 0x442D, 0xD612, 0xD609
LIST, IN_TABLE, TABLE_DEPTH, ROW_END, INNER_CELL_END, INNER_ROW_END = 0x460B, 0x2416, 0x6649, 0x2417, 0x244B, 0x244C
TABLE_DEFINITION, INDIRECT_PROPERTIES = 0xD608, (0x6646, 0x646B)
SHAPE_PROPERTIES = {0x4104: "pib", 0x80: "shptxt", 0x182: "fillOpacity"}
INDEXED_COLORS = [None, "black", "blue", "cyan", "lime", "magenta", "red", "yellow", "white"]
INDEXED_COLORS += ["navy", "teal", "green", "purple", "maroon", "olive", "gray", "silver"] + [None] * 239
OPTIONAL_HYPHEN = "\x1f"  # anydoc omits it.
STRUCTURE_CHARACTERS = "\r\x07\x0c\x13\x14\x15"
# Text with one byte per character cannot hold a symbol. These are the same in the Windows code pages.
PLACEHOLDERS = "^`|~¤¦¬{}\\"

Properties = dict[int, bytes]


def prepare_binary_word(content: bytes) -> tuple[bytes, int, dict[int, str]]:
    """Returns the edited file, the number of hidden characters, and a translation of placeholders to symbols."""
    file = _WordFile(output := io.BytesIO(content))
    paragraphs, hidden_count, has_hidden_anchor = file.list_paragraphs(), 0, False
    has_numbered_cells = any(any(own.get(IN_TABLE, b"")) and any(own.get(LIST, b"")) for _, own in paragraphs)
    for index, shape in file.iterate_shapes():
        if marker := mark_office_art(shape):
            file.write_text(index, marker)
    for span, paragraph in paragraphs:
        is_visible = False
        for indices, run in file.iterate_runs(span, paragraph):
            is_hidden = any(any(run.get(name, b"")) for name in (DELETED, VANISH))
            is_visible |= not is_hidden
            font_index, symbol_code = struct.unpack("<2H", run.get(SYMBOL) or run.get(FONT, b"\0\0") + b"\0\0")
            font = file.fonts.get(font_index, "").lower()
            if is_hidden or any(run.get(DOUBLE_STRIKE, b"")) or _is_run_illegible(run):
                if is_hidden and "\x02" in file.text[indices.start : indices.stop]:
                    raise ValueError("it has a hidden or deleted footnote; save it as .docx")
                for index in indices:
                    has_hidden_anchor |= is_hidden and file.text[index] == "\x08"
                    if file.text[index] not in STRUCTURE_CHARACTERS or (file.text[index] == "\r" and not is_visible):
                        hidden_count += file.text[index] > " "
                        file.write_text(index, OPTIONAL_HYPHEN)
            elif symbol_code or font in SYMBOL_FONTS:
                for index in (index for index in indices if (character := file.text[index]) > " "):
                    symbol = decode_symbol(font, symbol_code or ord(character), "?" if symbol_code else character)
                    file.write_text(index, symbol)
        if has_numbered_cells and file.text[span[-1]] == "\x07":  # Each cell becomes ordinary paragraphs.
            file.write_text(span[-1], OPTIONAL_HYPHEN if ROW_END in paragraph else "\r")
    for page in file.list_pages(0x102) if has_numbered_cells else ():
        file.stream[page] = file.stream[page].replace(struct.pack("<HB", IN_TABLE, 1), struct.pack("<HB", IN_TABLE, 0))
    # The text consists of the body, footnotes, headers, macros, comments, endnotes and text boxes (FibRgLw97).
    ends = list(itertools.accumulate(struct.unpack_from("<7I", file.stream, 0x4C)))
    if has_hidden_anchor:
        hidden_count += ends[6] - ends[5]
    elif ends[6] > ends[5]:  # All of it becomes the body.
        for index in range(ends[1], ends[4]):
            file.write_text(index, OPTIONAL_HYPHEN)
        struct.pack_into("<I24x", file.stream, 0x4C, ends[6])
    file.container.write_stream("WordDocument", bytes(file.stream))
    return output.getvalue(), hidden_count, {ord(key): symbol for symbol, key in file.placeholders.items()}


def _get_shading(properties: Properties, name: int, indexed_name: int) -> str | None:
    """A shading has a foreground color, a background color, and a pattern that is 1 if the first one fills it."""
    if len(value := properties.get(name, b"")) == 10:
        return value[:3].hex() if value[8] == 1 else None if value[7] else value[4:7].hex()
    bits = int.from_bytes(properties.get(indexed_name, b""), "little")
    return INDEXED_COLORS[(bits & 31 or 1) if bits >> 10 == 1 else bits >> 5 & 31]


def _is_run_illegible(run: Properties) -> bool:
    color, highlight = (INDEXED_COLORS[run.get(name, b"\0")[0]] for name in (INDEXED_COLOR, HIGHLIGHT))
    if COLOR in run:
        color = None if run[COLOR][3] else run[COLOR][:3].hex()
    highlight = highlight or _get_shading(run, SHADING, INDEXED_SHADING)
    shading = _get_shading(run, PARAGRAPH_SHADING, INDEXED_PARAGRAPH_SHADING)
    shading = shading or _get_shading(run, CELL_SHADINGS, INDEXED_CELL_SHADINGS)
    return is_illegible(color, highlight, shading, int.from_bytes(run.get(SIZE, b"\x14"), "little") / 2)


class _WordFile:
    """The text of a file, with the offset of each character in `stream`, by which its properties are found."""

    def __init__(self, file: io.BytesIO) -> None:
        self.container = olefile.OleFileIO(file, write_mode=True)
        self.stream = bytearray(self.container.openstream("WordDocument").read())
        if self.stream[:2] != b"\xec\xa5" or self.stream[11] & 1:
            raise ValueError("it has a password, or is older than Word 97")
        self._table = self.container.openstream(f"{self.stream[11] >> 1 & 1}Table").read()
        self._data = self.container.openstream("Data").read() if self.container.exists("Data") else b""
        pieces = self._read_table(0x1A2)  # Clx
        count = (len(pieces) - 9) // 12
        descriptors = list(struct.iter_unpack("<2xIH", pieces[-8 * count :])) if pieces[:1] == b"\2" else []
        if not descriptors or any(modifier for _, modifier in descriptors):
            raise ValueError("it was saved with Word's fast save; save it as .docx")
        lengths = numpy.diff(numpy.frombuffer(pieces, "<u4", count + 1, 5))
        self.text, self._offsets, self.is_wide = "", list[int](), list[bool]()
        for (offset, _), length in zip(descriptors, lengths.tolist(), strict=True):
            offset, width = ((offset - 2**30) // 2, 1) if offset >> 30 else (offset, 2)
            codes = numpy.frombuffer(self.stream[offset : offset + width * length], f"<u{width}")
            self.text += codes.astype("<u4").tobytes().decode("utf-32-le", "surrogatepass")
            self._offsets += range(offset, offset + codes.nbytes, width)
            self.is_wide += [width == 2] * len(codes)
        fonts = _split_records(self._read_table(0x112)[4:], 1)  # SttbfFfn
        self.fonts = dict(enumerate(font[39:].decode("utf-16-le", "ignore").partition("\0")[0] for font in fonts))
        self._style_header, *self._styles = _split_records(self._read_table(0xA2), 2)  # STSH
        self._runs = self._read_ranges(0xFA, is_paragraph=False)
        unused = (character for character in PLACEHOLDERS if character not in self.text)
        self.placeholders: dict[str, str] = collections.defaultdict(lambda: next(unused, ""))

    def write_text(self, index: int, text: str) -> None:
        character = text if len(text) == 1 and (self.is_wide[index] or text.isascii()) else self.placeholders[text]
        if not character:
            raise ValueError("it has too many different symbols and floating pictures; save it as .docx")
        struct.pack_into("<H" if self.is_wide[index] else "B", self.stream, self._offsets[index], ord(character))

    def list_pages(self, header_offset: int) -> list[slice]:
        table = self._read_table(header_offset)  # PlcBteChpx or PlcBtePapx
        pages = struct.iter_unpack("<I", table[len(table) // 2 + 2 :])
        return [slice(512 * page, 512 * page + 512) for (page,) in pages]

    def iterate_shapes(self) -> Iterator[tuple[int, dict[str, int]]]:
        """Yields the anchor's index and the properties of each floating shape of the body."""
        table = self._read_table(0x1DA)  # PlcfSpa
        records = struct.iter_unpack("<4s4iH4x", table[4 * (count := len(table) // 30) + 4 :])
        for index, (shape_id, *box, flags) in zip(struct.unpack_from(f"<{count}I", table), records, strict=True):
            offset = self._table.find(b"\x0a\xf0\x08\0\0\0" + shape_id)  # OfficeArtFSP, then OfficeArtFOPT
            if offset < 0 or self._table[offset + 10] & 1 or self.text[index + 1] == "\x01":  # A group, or inline.
                continue
            kind, size = (value >> 4 for value in struct.unpack_from("<H14xH", self._table, offset - 2))
            values = dict(struct.iter_unpack("<HI", self._table[offset + 22 : offset + 22 + 6 * size]))
            shape = {name: values[key] for key, name in SHAPE_PROPERTIES.items() if key in values}
            shape |= zip(("shpleft", "shptop", "shpright", "shpbottom"), box, strict=True)
            shape |= {"shapeType": kind, "posrelv": flags >> 3 & 3, "shpwr": flags >> 5 & 15}
            shape["fBehindDocument"] = flags >> 14 & 1 or values.get(0x3BF, 0) & 0x20
            shape["fFilled"] = values.get(0x1BF, 0) & 0x100010 != 0x100000
            yield index, shape

    def list_paragraphs(self) -> list[tuple[range, Properties]]:
        """Returns the indices of each paragraph, and its properties with those of its style and its table cell."""
        ranges, paragraphs = self._read_ranges(0x102, is_paragraph=True), []
        rows: dict[bytes | None, list[list[Properties]]] = collections.defaultdict(lambda: [[]])
        for match in re.finditer(r"[^\r\x07\x0c]*.", self.text):
            _, own = self._find_range(ranges, match.end() - 1)
            paragraphs.append((range(*match.span()), own := self._resolve_style(own.get(STYLE, b"\0\0")) | own))
            if IN_TABLE in own:
                (cells := rows[own.get(TABLE_DEPTH)])[-1].append(own)
                cells += [[]] if match[0][-1] == "\x07" or INNER_CELL_END in own else []
            row = rows.pop(own.get(TABLE_DEPTH), []) if {ROW_END, INNER_ROW_END} & own.keys() else []
            for index, properties in ((index, properties) for index, cell in enumerate(row) for properties in cell):
                for name, size in (CELL_SHADINGS, 10), (INDEXED_CELL_SHADINGS, 2):
                    properties[name] = own.get(name, b"")[index * size :][:size]
        return paragraphs

    def iterate_runs(self, span: range, paragraph: Properties) -> Iterator[tuple[range, Properties]]:
        while span:
            end, own = self._find_range(self._runs, span[0])
            offsets = range(self._offsets[span[0]], end)
            count = next((count for count, index in enumerate(span) if self._offsets[index] not in offsets), len(span))
            style = paragraph | self._resolve_style(own.get(STYLE, b"\xff\xff"))
            is_inverted = own.get(VANISH) == b"\x81" and any(style.get(VANISH, b""))
            yield span[:count], style | own | ({VANISH: b""} if is_inverted else {})
            span = span[count:]

    def _find_range(self, ranges: list[tuple[int, Properties]], index: int) -> tuple[int, Properties]:
        return ranges[bisect.bisect(ranges, self._offsets[index], key=lambda item: item[0])]

    def _read_table(self, header_offset: int) -> bytes:
        offset, size = struct.unpack_from("<2I", self.stream, header_offset)
        return self._table[offset : offset + size]

    def _read_ranges(self, header_offset: int, is_paragraph: bool) -> list[tuple[int, Properties]]:
        """Returns the end offset and the properties of each range of `stream` (ChpxFkp or PapxFkp)."""
        ranges: list[tuple[int, Properties]] = []
        for page in (bytes(self.stream[span]) for span in self.list_pages(header_offset)):
            for index, end in enumerate(struct.unpack_from(f"<{page[511]}I", page, 4)):
                offset = 2 * page[4 * (page[511] + 1) + index * (13 if is_paragraph else 1)]
                size, content = page[offset], page[offset + 1 :]
                paragraph_content = content[: 2 * size - 1] if size else content[1 : 1 + 2 * content[0]]
                content = struct.pack("<H", STYLE) + paragraph_content if is_paragraph else content[:size]
                ranges.append((end, self._parse_properties(content) if offset else {}))
        return [*ranges, (2**32, {})]

    def _resolve_style(self, index_bytes: bytes, depth: int = 0) -> Properties:
        index = int.from_bytes(index_bytes, "little")
        if index >= len(self._styles) or not (style := self._styles[index]) or depth > 16:
            return {}
        base_index, kind = divmod(int.from_bytes(style[2:4], "little"), 16)
        name_offset = self._style_header[2]
        groups = list(_split_records(style[name_offset + 2 * style[name_offset] + 4 :], 2))
        own = self._parse_properties(groups[0][2:]) if kind == 1 else {}
        inherited = self._resolve_style(struct.pack("<H", base_index), depth + 1)
        return inherited | own | self._parse_properties(groups[kind == 1])

    def _parse_properties(self, content: bytes) -> Properties:
        properties, offset = Properties(), 0
        while offset + 2 < len(content):
            name = content[offset] | content[offset + 1] << 8
            if not (size := (1, 1, 2, 4, 2, 2, 0, 3)[name >> 13]):
                size = content[offset + 2] + (content[offset + 3] << 8 if name == TABLE_DEFINITION else 0)
                offset += 1
            offset += 2 + size
            value = content[offset - size : offset]
            if name in INDIRECT_PROPERTIES:
                start = int.from_bytes(value, "little")
                properties |= self._parse_properties(next(_split_records(self._data[start : start + 2**16], 2), b""))
            elif len(value) == size and value != b"\x80":  # This value keeps the style's.
                properties[name] = value
        return properties


def _split_records(content: bytes, prefix_size: int) -> Iterator[bytes]:
    """Each record follows its size, and is padded to a multiple of `prefix_size`."""
    offset = 0
    while offset < len(content):
        size = int.from_bytes(content[offset : (offset := offset + prefix_size)], "little")
        yield content[offset : offset + size]
        offset += size + size % prefix_size
