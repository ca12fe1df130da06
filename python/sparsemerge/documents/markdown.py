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
ATTRIBUTE = re.compile(r"""([^\s=/]+)(?:\s*=\s*("[^"]*"|'[^']*'|\S*))?""")
HIDING_STYLE = re.compile(r"visibility\s*:\s*hidden|display\s*:\s*none|line-through")
HIDING_CLASS = re.compile(r"(?<![\w-])hidden(?![\w-])|line-through")
# Without an end tag in the file, these are text: a placeholder such as <Strike Price>, a column marker of EDGAR, and
# an empty element.
LITERAL_TAG = re.compile(r"""(?is)<\w+(?!\s+hidden\s*>)\s+\w[\w\s]*>|<s>[\s-]*<c>|<(?:[^<>"']|"[^"]*+"|'[^']*+')*/>""")
# CommonMark takes these for text although their author meant to hide them: a strike in a block of HTML or as in
# ~~5%~~ten, a comment that begins in one block and ends in another, and a definition that continues a paragraph.
LITERAL_MARKUP = re.compile(
    r"(?<![~\\])~~[^~\s][^~]*+(?<=\S)~~(?!~)|<!--(?s:(?!<!--).)*?-->|(?m:^)\[[^]\n]*+\]: *(?:#|<>) +[^\n]*"
)
LITERAL_MARKUP_START = re.compile(r"[~<\[]")
VOID_TAGS = ("area", "br", "col", "embed", "hr", "img", "input", "link", "meta", "source", "track", "wbr")

# The start and end in the source, the name of an element or "" for a comment, and whether it is an end tag and hides.
Marker = tuple[int, int, str, bool, bool]


def extract_markdown_text(source: str) -> Extraction:
    """An element that hides its content and has no end tag hides the rest of the file."""
    source = io.StringIO(source, newline=None).read()
    parts, position, hiding_name, depth = [], 0, "", 0
    for start, end, name, is_end, is_hiding in sorted(_list_markers(source)):
        if depth:
            depth += (name == hiding_name) * (-1 if is_end else 1)
            position = max(position, end)
        elif is_hiding and not is_end:
            parts.append(source[position:start])
            position, hiding_name, depth = max(position, end), name, int(bool(name))
    text = "".join(parts) + ("" if depth else source[position:])
    return Extraction(text, describe_hidden_text(len(source) - len(text)))


def _list_markers(source: str) -> Iterator[Marker]:
    offsets = [0, *itertools.accumulate(len(line) + 1 for line in source.split("\n"))]
    closed_names, literal_end = set(re.findall(r"</([\w-]+)", source.lower())), 0
    for block in PARSER.parse(source):
        if not block.map:
            continue
        position, end = (min(offsets[index], len(source)) for index in block.map)
        if block.type == "definition" and block.meta["url"] in ("", "#"):
            yield source.index("[", position), end - source.endswith("\n", 0, end), "", False, True
        elif block.type == "html_block":
            yield from _list_html_markers(source, position, end, closed_names)
            yield from _list_literal_markers(source, position, end, end)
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
                yield from _list_html_markers(source, starts[0], position, closed_names)
            if token.type in ("text", "s_open", "s_close") and starts:
                for marker in _list_literal_markers(source, max(starts[0], literal_end), position, end):
                    yield marker
                    literal_end = marker[1]


def _list_literal_markers(source: str, start: int, end: int, block_end: int) -> Iterator[Marker]:
    """Yields the LITERAL_MARKUP that begins between `start` and `end`. Only a comment can exceed `block_end`."""
    while opening := LITERAL_MARKUP_START.search(source, start, end):
        match = LITERAL_MARKUP.match(source, opening.start(), len(source) if opening[0] == "<" else block_end)
        start = (match or opening).end()
        if match:
            yield *match.span(), "", False, True


def _list_html_markers(source: str, start: int, end: int, closed_names: set[str]) -> Iterator[Marker]:
    for match in HTML_MARKUP.finditer(source, start, end):
        name = (match[2] or "").lower()
        if name not in VOID_TAGS and (name in closed_names or not name or not LITERAL_TAG.match(source, match.start())):
            is_hiding = not name or name in HIDING_TAGS or _has_hiding_attribute(match[3])
            yield *match.span(), name, bool(match[1]), is_hiding


def _has_hiding_attribute(markup: str) -> bool:
    values = dict(ATTRIBUTE.findall(markup.lower()))
    return "hidden" in values or bool(
        HIDING_STYLE.search(values.get("style", "")) or HIDING_CLASS.search(values.get("class", ""))
    )
