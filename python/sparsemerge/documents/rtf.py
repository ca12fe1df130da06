"""Rewrites the parts of an RTF file that LibreOffice would import wrongly."""

import re
from collections.abc import Iterator

from sparsemerge.documents.extraction import MINIMUM_CONTRAST

# A control word with its parameter, a control symbol, a brace, or text.
TOKEN = re.compile(rb"(?s)\\([a-zA-Z]+)(-?\d+)? ?|\\'..|\\.|[{}]|[^\\{}]+")
DELETION_WORDS = (b"deleted", b"mvf")
# LibreOffice would draw these revisions in their author's color.
REVISION_WORD = re.compile(rb"revised|mvt|(rev|cr|mv)(auth|dttm|date)(del)?")
CHARACTER_WORD = re.compile(rb"u|par|line|tab|bin|bullet|chftn|e[mn](dash|space)|[lr](dbl)?quote")
# These are deleted with the character at which they are anchored.
OBJECT_START = re.compile(rb"\{\s*(\\\*)?\\(shp|shpgrp|shppict|pict|object|footnote|do)(?![a-z])")
# RTF stores each displayed number as a label. Without these control words it is text, and is not counted again.
LIST_WORD = re.compile(rb"(?<!\\)\\(listtext|ls\d+)\b ?")
LABEL_GROUP = re.compile(rb"(?s)(?<!\\)\{\s*\\listtext\b(?:\\.|[^\\{}]|\{[^{}]*\})*+\}")
# The opening brace of a label, and the control words before its first character.
LABEL_PREFIX = re.compile(rb"\{\s*(?:\\(?!(?:%s)(?![a-z]))[a-zA-Z]+(?:-?\d+)?\s*)*" % CHARACTER_WORD.pattern)
PARAGRAPH_END_OR_DELETION = re.compile(rb"\\(?:par|cell|nestcell|listtext|(deleted|mvf))(?![a-z0])|\Z")
# The name of the bookmark around a label. It has the suffix if the label's paragraph has a tracked deletion.
LABEL_BOOKMARK, DELETION_SUFFIX = "SparsemergeLabel", "Deletion"
LABEL_NAME = re.compile(rf"{LABEL_BOOKMARK}\w+".encode())
# The name ends with this suffix if the paragraph has a page or column break, at which LibreOffice splits it.
BREAK_SUFFIX = "Break"
# It replaces a deleted paragraph mark until the names of the bookmarks are complete.
DELETED_MARK = rb"\sparsemergedeletedmark "
PARAGRAPH_END_OR_BREAK = re.compile(
    rb"\\(?:[\\\r\n]|(?:page|column|par|sect|cell|nestcell|listtext)(?![a-z]))|" + re.escape(DELETED_MARK)
)
# LibreOffice's conversion time grows at least quadratically with the number of bookmarks.
MAXIMUM_BOOKMARK_COUNT = 5000
# LibreOffice draws these shapes in front of the text. Group 1 is the color of the fill.
BACKGROUND_SHAPE = re.compile(rb"(?s)(?:fillColor\W+sv (\d+)\}(?:(?!\\shpinst).)*?)?fBehindDocument\W+sv 1")
COLOR_TABLE = re.compile(rb"\{\\colortbl((?:[^{}]|\{[^{}]*\})*)\}")
# The shading of characters (with "ch") or of a paragraph, whose pattern LibreOffice ignores.
SHADING = re.compile(rb"(?<!\\)(?:\\(?:chshdng|chc[fb]pat)\d+\s*)+|(?<!\\)(?:\\(?:shading|c[fb]pat)\d+\s*)+")
MINIMUM_SOLID_SHADING = 8500


def prepare_rtf(content: bytes) -> bytes:
    """Returns `content` with its tracked changes accepted, and with numbers and shapes that LibreOffice keeps."""
    has_changes = bool(re.search(rb"\\(deleted|revised|mv[ft])", content))
    content = LABEL_GROUP.sub(lambda label: _add_label_bookmark(label, has_changes), content, MAXIMUM_BOOKMARK_COUNT)
    if has_changes:
        content = b"".join(_accept_changes(content))
    content = LABEL_NAME.sub(_add_break_suffix, content).replace(DELETED_MARK, b"")
    if rb"\listtext" in content:
        content = LIST_WORD.sub(b"{}", content)
    # LibreOffice keeps an unknown field, but turns each kind of AUTONUM into SEQ AutoNr.
    content = re.sub(rb"AUTONUM(?=LGL|OUT)", b"_AUTONUM", content)
    table = COLOR_TABLE.search(content)
    colors = [
        list(map(int, re.findall(rb"\\(?:red|green|blue)(\d+)", item)))
        for item in (table[1] if table else b";").split(b";")[:-1]
    ]
    return _remove_background_fills(_replace_solid_shading(content, len(colors)), colors)


def _add_label_bookmark(label: re.Match[bytes], has_changes: bool) -> bytes:
    """The bookmark distinguishes the label from typed text after the conversion.

    It is inside the label's group. Outside, LibreOffice would apply the preceding paragraph's frame and shading.
    """
    has_deletion = next(PARAGRAPH_END_OR_DELETION.finditer(label.string, label.end()))[1]
    name = f"{LABEL_BOOKMARK}{label.start()}{DELETION_SUFFIX if has_deletion else ''}".encode()
    if has_changes:  # Word writes a label in the group of the preceding paragraph mark, which can be deleted.
        name = rb"\deleted0\mvf0 " + name
    prefix = next(LABEL_PREFIX.finditer(label[0]))[0]
    return rb"%s{\*\bkmkstart %s}%s{\*\bkmkend %s}}" % (prefix, name, label[0][len(prefix) : -1], name)


def _add_break_suffix(name: re.Match[bytes]) -> bytes:
    """Adds no suffix if the paragraph mark is deleted, because the next paragraph's text then follows the break."""
    suffix = b""
    for token in PARAGRAPH_END_OR_BREAK.finditer(name.string, name.end()):
        if token[0] in (rb"\page", rb"\column"):
            suffix = BREAK_SUFFIX.encode()
        elif token[0] != rb"\\":
            return name[0] + suffix if token[0] == rb"\par" else name[0]
    return name[0]


def _replace_solid_shading(content: bytes, color_count: int) -> bytes:
    """Turns a nearly solid pattern, and the highlight of macOS, into a background color."""

    def replace_pattern(match: re.Match[bytes]) -> bytes:
        values = {word: int(number) for word, number in re.findall(rb"\\(?:ch)?([a-z]+)(\d+)", match[0])}
        if values.get(b"shdng", values.get(b"shading", 0)) < MINIMUM_SOLID_SHADING:
            return match[0]
        return rb"\%scbpat%d " % (b"ch" * match[0].startswith(rb"\ch"), values.get(b"cfpat") or color_count)

    content = re.sub(rb"(?<!\\)\\cb(?=\d)", rb"\\chcbpat", content)
    if (new_content := SHADING.sub(replace_pattern, content)) == content:
        return content
    black = rb"\red0\green0\blue0;}"  # It is the automatic color of a pattern.
    if table := COLOR_TABLE.search(new_content):
        return new_content[: table.end() - 1] + black + new_content[table.end() :]
    return re.sub(rb"^\{\\rtf?\d*", lambda match: match[0] + rb"{\colortbl;" + black, new_content)


def _remove_background_fills(content: bytes, colors: list[list[int]]) -> bytes:
    """A fill stays, and so covers its text, if some text of the file would be illegible on it but not on white."""
    indices = {int(index) for index in re.findall(rb"\\cf(\d+)", content)}
    text_colors = [
        color
        for index, color in enumerate(colors)
        if index in indices and min(color, default=255) <= 255 - MINIMUM_CONTRAST
    ]

    def remove_fill(match: re.Match[bytes]) -> bytes:
        fill = (int(match[1] or 0xFFFFFF) & 0xFFFFFF).to_bytes(3, "little")
        contrasts = (
            max(abs(first - second) for first, second in zip(fill, color, strict=False))
            for color in [[0, 0, 0], *text_colors]
        )
        return match[0] if min(contrasts) < MINIMUM_CONTRAST else match[0] + rb"}}{\sp{\sn fFilled}{\sv 0"

    return BACKGROUND_SHAPE.sub(remove_fill, content)


def _accept_changes(content: bytes) -> Iterator[bytes]:
    """Yields the tokens that remain. LibreOffice loses the deletion of a field, a move or an insertion."""
    # For each open group, the DELETION_WORDS that are in effect, and whether it is part of a deleted object.
    groups: list[tuple[frozenset[bytes], bool]] = [(frozenset(), False)]
    position = 0
    while match := TOKEN.match(content, position):
        token, word, parameter, position = match[0], match[1] or b"", match[2], match.end()
        deletions, is_dropped = groups[-1]
        if word == b"bin":
            position += max(0, int(parameter or 0))
            token = content[match.start() : position]
        if token == b"{":
            is_dropped |= bool(deletions and OBJECT_START.match(content, match.start()))
            groups.append((deletions, is_dropped))
        elif token == b"}":
            groups = groups[:-1] or groups
        elif word in DELETION_WORDS:
            groups[-1] = deletions - {word} if parameter == b"0" else deletions | {word}, is_dropped
            continue
        elif word == b"plain":
            groups[-1] = frozenset(), is_dropped
        elif REVISION_WORD.fullmatch(word):
            continue
        elif deletions and token != rb"\*":
            is_dropped |= not word or bool(CHARACTER_WORD.fullmatch(word))
        if not is_dropped:
            # The token that ended a control word may be dropped.
            yield token + b" " if word and word != b"bin" and not token.endswith(b" ") else token
        elif word == b"par" or token in (b"\\\r", b"\\\n"):
            yield DELETED_MARK
