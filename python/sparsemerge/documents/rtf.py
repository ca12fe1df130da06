"""Prepares RTF for anydoc, which would return hidden text, lose symbols, and count automatic numbers anew."""

import re

from sparsemerge.documents.covers import mark_office_art
from sparsemerge.documents.extraction import is_illegible
from sparsemerge.documents.symbol_fonts import decode_symbol

COLOR = re.compile(rb"\\red(\d+)\s*\\green(\d+)\s*\\blue(\d+)")
SYMBOL_FONT = re.compile(rb"\\f(\d+)(?:\\\w+|\s|\{\\\*[^{}]*\})*(Symbol|Wingdings(?: 2)?)(?:\{[^{}]*\})?;")
SYMBOL_FIELD = re.compile(rb'\{\\field[^{}]*\{\\\*\\fldinst[^"}]{0,400}?SYMBOL (\d+) \\\\f "([^"]+)"')
CHARACTER = re.compile(rb"\\u(-?\d+) ?(?:\\'..|\?)?|\\'([0-9a-fA-F]{2})|\\[a-zA-Z]+-?\d* ?|\\.|([^\r\n])")
TOKEN = re.compile(
    rb"\\(cf|highlight|chcbpat|cbpat|cb|clcbpat|trowd|cellx|cell|row|intbl|fs|f|pard|plain|s|bin|listtext|pntext|ls"
    rb"|pnlvlblt|pnlvlbody|pndec|v|deleted|mvf|strike|striked|footnote|shp|header|footer)"
    rb"(?:(?<=er)[lrf])?(?![a-zA-Z])(\d*) ?|\\[\\{}]|[{}]"
)
SHAPE_PROPERTY = re.compile(rb"\\(shp[a-z]+|(?<=\{\\)sn \w+)(?:\}\s*\{\\sv )?(-?\d+)?")
HIDING_WORDS = (b"v", b"deleted", b"mvf", b"strike", b"striked", b"footnote")
IS_STRUCK = b"is struck in the output"
PARAGRAPH_WORDS, MARGIN_WORDS = (b"intbl", b"cbpat"), (b"header", b"footer")
PERSISTENT_WORDS = (b"footnote", b"shp", *PARAGRAPH_WORDS, *MARGIN_WORDS)
# A word processor saves each displayed number as a label. Without these words it is ordinary text.
LABEL_WORDS, LIST_WORDS = (b"listtext", b"pntext"), (b"ls", b"pnlvlblt", b"pnlvlbody", b"pndec")


def prepare_rtf(content: bytes) -> bytes:
    """Returns RTF in which hidden and illegible text and tracked deletions are struck through."""
    colors = {
        index: bytes(map(int, color.groups())).hex()
        for index, entry in enumerate(content.partition(rb"\colortbl")[2].partition(b"}")[0].split(b";"))
        if (color := COLOR.search(entry))
    }
    fonts = {int(index): name.decode() for index, name in SYMBOL_FONT.findall(content)}
    content = SYMBOL_FIELD.sub(_replace_symbol_field, content)
    cell_shadings, cell_index, has_labels = [0], 0, False

    def is_hidden(state: dict[bytes, int]) -> bool:
        color = colors.get(state.get(b"cf") or -1)
        highlight = colors.get(state.get(b"highlight") or state.get(b"chcbpat") or state.get(b"cb") or -1)
        shadings = [state.get(b"cbpat"), *cell_shadings[cell_index : cell_index + (b"intbl" in state)]]
        shading = colors.get(next(filter(None, shadings), -1))
        return any(map(state.get, HIDING_WORDS)) or is_illegible(color, highlight, shading, state.get(b"fs", 24) / 2)

    output, offset = bytearray(), 0
    groups: list[dict[bytes, int]] = [{}]  # The parameters of the control words in each open group.
    while match := TOKEN.search(content, offset):
        (word, parameter), state, text = match.groups(), groups[-1], content[offset : match.start()]
        if text and (font := fonts.get(state.get(b"f", -1))):
            text = b"".join(_decode_character(font, character) for character in CHARACTER.finditer(text))
        output += text
        offset = match.end() + (int(parameter or 0) if word == b"bin" else 0)
        has_labels |= word in LABEL_WORDS
        output += b"{}" if has_labels and word in LABEL_WORDS + LIST_WORDS else content[match.start() : offset]
        if match[0] == b"{":
            groups.append(dict(state))
        elif match[0] == b"}" and len(groups) > 1:
            groups.pop()
            if b"shp" in state and b"shp" not in groups[-1] and state.keys().isdisjoint(MARGIN_WORDS):
                pairs = SHAPE_PROPERTY.findall(content, state[b"shp"], offset)
                shape = {name.decode().removeprefix("sn "): int(value or 0) for name, value in pairs}
                output += _encode_text(mark_office_art(shape))
        elif word == b"shp":
            state[word] = offset
        elif word == b"clcbpat":
            cell_shadings[-1] = int(parameter or 0)
        elif word in (b"trowd", b"cellx"):
            cell_shadings = [*cell_shadings, 0] if word == b"cellx" else [0]
        elif word and word != b"bin":
            was_hidden = state.get(IS_STRUCK, 0)
            if word in (b"cell", b"row"):
                cell_index = cell_index + 1 if word == b"cell" else 0
            elif word == b"plain":
                state = {key: value for key, value in state.items() if key in PERSISTENT_WORDS}
            elif word == b"pard":
                state = {key: value for key, value in state.items() if key not in PARAGRAPH_WORDS}
            else:  # A footnote stays hidden if its reference is.
                state[word] = was_hidden if word == b"footnote" else int(parameter or 1)
            groups[-1], state[IS_STRUCK] = state, is_hidden(state)
            if state[IS_STRUCK] or was_hidden:
                output += rb"\strike%d " % state[IS_STRUCK]
    return bytes(output) + content[offset:]


def _encode_text(text: str) -> bytes:
    return b"".join(rb"{\uc0\u%d }" % ord(character) for character in text)


def _replace_symbol_field(match: re.Match[bytes]) -> bytes:
    """Puts the field's character before it, and the field itself in a group that readers skip."""
    character = _encode_text(decode_symbol(match[2].decode("latin-1"), int(match[1])))
    return character + rb"{\*\replaced" + b"{" * (match[0].count(b"{") - 1)


def _decode_character(font: str, match: re.Match[bytes]) -> bytes:
    decimal, hexadecimal, literal = match.groups()
    code = int(decimal) % 0x10000 if decimal else int(hexadecimal, 16) if hexadecimal else ord(literal or b"\0")
    return _encode_text(decode_symbol(font, code, default="")) or match[0]
