"""Rewrites the parts of an RTF file that LibreOffice would import wrongly."""

import re
from collections.abc import Iterator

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
LABEL_START = re.compile(rb"(?<!\\)\\listtext\b")
DELETION_WORD = re.compile(rb"\\(deleted|mvf)(?![a-z0])")
COLOR_TABLE = re.compile(rb"\{\\colortbl((?:[^{}]|\{[^{}]*\})*)\}")
# The shading of characters (with "ch") or of a paragraph, whose pattern LibreOffice ignores.
SHADING = re.compile(rb"(?<!\\)(?:\\(?:chshdng|chc[fb]pat)\d+\s*)+|(?<!\\)(?:\\(?:shading|c[fb]pat)\d+\s*)+")
MINIMUM_SOLID_SHADING = 8500


def prepare_rtf(content: bytes) -> bytes:
    """Returns `content` with its tracked changes accepted, and with numbers and shading that LibreOffice keeps."""
    if re.search(rb"\\(deleted|revised|mv[ft])", content):
        # Word writes a label in the group of the preceding paragraph mark, which can be deleted.
        content = b"".join(_accept_changes(LABEL_START.sub(rb"\\deleted0\\mvf0\g<0>", content)))
    if LABEL_START.search(content):
        content = LIST_WORD.sub(b"{}", content)
    # LibreOffice keeps an unknown field, but turns each kind of AUTONUM into SEQ AutoNr.
    content = re.sub(rb"AUTONUM(?=LGL|OUT)", b"_AUTONUM", content)
    table = COLOR_TABLE.search(content)
    return _replace_solid_shading(content, table[1].count(b";") if table else 1)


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
