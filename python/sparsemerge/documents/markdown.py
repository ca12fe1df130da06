"""Removes the comments and the struck-through and hidden text of Markdown, and keeps the rest of its source."""

import io
import itertools
import re
from collections.abc import Iterator

from markdown_it import MarkdownIt

from sparsemerge.documents.extraction import Extraction, describe_hidden_text

# Without these rules, the content of a token is its source. Indented text is usually a clause, not code.
PARSER = MarkdownIt("commonmark", {"inline_definitions": True, "maxNesting": 100}).enable("strikethrough")
PARSER.disable(["code", "link", "image", "autolink", "entity", "emphasis", "text_join"])
HTML_MARKUP = re.compile(r"""(?s)<!--(?:-?>|.*?(?:-->|\Z))|<(/?)([a-zA-Z][\w-]*+)((?:[^<>"']|"[^"]*+"|'[^']*+')*+)>""")
HIDING_TAGS = ("del", "s", "strike", "script", "style", "template")
HIDING_ATTRIBUTE = re.compile(r"(?i)(?:\s|visibility\s*:\s*)hidden(?![\w-])|display\s*:\s*none|line-through")
# CommonMark does not end a strike between a punctuation mark and a letter, as in ~~5%~~ten, but its author meant to.
LITERAL_STRIKE = re.compile(r"(?<![~\\])~~[^~\s][^~]*+(?<=\S)~~(?!~)")
VOID_TAGS = ("area", "br", "col", "embed", "hr", "img", "input", "link", "meta", "source", "track", "wbr")

# The start and end in the source, the name of an element or "" for a comment, and whether it is an end tag and hides.
Marker = tuple[int, int, str, bool, bool]


def extract_markdown_text(source: str) -> Extraction:
    """An element that hides its content and has no end tag hides the rest of the file."""
    source = io.StringIO(source, newline=None).read()
    parts, position, hiding_name, depth = [], 0, "", 0
    for start, end, name, is_end, is_hiding in _list_markers(source):
        if depth:
            depth += (name == hiding_name) * (-1 if is_end else 1)
            position = end
        elif is_hiding and not is_end:
            parts.append(source[position:start])
            position, hiding_name, depth = end, name, int(bool(name))
    text = "".join(parts) + ("" if depth else source[position:])
    return Extraction(text, describe_hidden_text(len(source) - len(text)))


def _list_markers(source: str) -> Iterator[Marker]:
    offsets = [0, *itertools.accumulate(len(line) + 1 for line in source.split("\n"))]
    for block in PARSER.parse(source):
        if not block.map:
            continue
        position, end = (min(offsets[index], len(source)) for index in block.map)
        if block.type == "definition" and block.meta["url"] in ("", "#"):
            yield source.index("[", position), end - source.endswith("\n", 0, end), "", False, True
        elif block.type == "html_block":
            yield from _list_html_markers(source, position, end)
        for token in block.children or ():
            # Tokens have no position. Their lines follow one another in the source, between the markers of blocks.
            pieces = (
                [token.markup, token.content, token.markup]
                if token.type == "code_inline"
                else [token.markup or token.content]
            )
            starts = []
            for word in " ".join(pieces).split():
                starts.append(max(position, source.find(word, position, end)))
                position = starts[-1] + len(word)
            if token.type in ("s_open", "s_close"):
                yield starts[0], position, "~~", token.type == "s_close", True
            elif token.type == "html_inline":
                yield from _list_html_markers(source, starts[0], position)
            elif token.type == "text" and starts:
                yield from (
                    (*match.span(), "", False, True) for match in LITERAL_STRIKE.finditer(source, starts[0], position)
                )


def _list_html_markers(source: str, start: int, end: int) -> Iterator[Marker]:
    for match in HTML_MARKUP.finditer(source, start, end):
        if (name := (match[2] or "").lower()) not in VOID_TAGS:
            is_hiding = not name or name in HIDING_TAGS or bool(HIDING_ATTRIBUTE.search(match[3]))
            yield *match.span(), name, bool(match[1]), is_hiding
