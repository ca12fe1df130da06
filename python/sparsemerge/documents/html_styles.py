"""Applies the flat style sheets that word processors export, and recognizes the styles that need a browser."""

import collections
import functools
import re
from typing import Any

import cssselect2
import tinycss2
from lxml.html import HtmlElement

from sparsemerge.documents.extraction import MINIMUM_CONTRAST, parse_opaque_color
from sparsemerge.documents.html_resources import FONT_SERVICE_URL

# Properties that override one another share a name.
PROPERTY_NAMES = {"background-color": "background", "list-style-type": "list-style", "font": "font-size"}
PROPERTY_NAMES |= {"text-decoration-line": "text-decoration"}
STYLE_ATTRIBUTES = {"color": "color", "text": "color", "bgcolor": "background", "face": "font-family"}
TEXT_COLOR_NAMES = ("color", "-webkit-text-fill-color")
# Of 255. Text with a channel below this level is legible on every background that is MINIMUM_CONTRAST above it.
MAXIMUM_TEXT_LEVEL = 150
# A hanging indent or a superscript has a smaller offset.
LARGE_LENGTH = r"(\d{3,}[\d.]*p[xt]|\d{2,}[\d.]*(r?em|%|v[wh]|in|cm))"
TINY_LENGTH = r"(?<![\d.])(0(?![\d.])|[0-4]?(\.\d+)?(?<=\d)p[xt]|0?\.[0-4]\d*[a-z]|[1-4]?\d(\.\d+)?%"
TINY_LENGTH += r"|[01]?(\.\d+)?(?<=\d)mm|[0-7]?(\.\d+)?(?<=\d)q)"
# These may clip, shrink, fade or displace the text of their element.
LAYOUT_DECLARATION = re.compile(
    r"(-webkit-)?(clip[\w-]*|mask[\w-]*|filter|transform|translate|scale|rotate|zoom|opacity):(?!none|auto|1$)"
    rf"|overflow[\w-]*:(hidden|clip)|(max-)?(width|height):0|font-size:.*(\(|{TINY_LENGTH})|.*(var|gradient)\("
    rf"|(left|right|top|bottom|inset|text-indent|margin)[\w-]*:.*(-{LARGE_LENGTH}|(?<![\d.])\d{{4}}|\d{{3}}[%v]|\()"
)
HIDING_DECLARATION = re.compile(
    r"display:(none|table-column)|(content-)?visibility:(hidden|collapse)|text-decoration:.*line-through|mso-hide:all"
)
# These may add words or numbers, or cover the text of other elements.
OVERLAY_DECLARATION = re.compile(r"content:(?!none|normal).*[^\W_]|position:(absolute|fixed)")
SELECTOR_NAME = re.compile(r"[.#]([\w-]+)")
# These do not change which text a browser displays on a screen.
IGNORED_RULE = re.compile(
    rf"@(font-face|page|list|charset|namespace|media print$|import (url\()?\W?{FONT_SERVICE_URL.pattern})",
    re.IGNORECASE,
)

# Maps an element to the values that it does not inherit, in lowercase.
Styles = dict[HtmlElement, dict[str, str]]


def compute_styles(root: HtmlElement) -> Styles | None:
    """Returns None if only a browser can tell which text is visible."""
    if root.xpath("//details"):
        return None
    spellings = collections.defaultdict(set)
    for name in " ".join(root.xpath("//@class | //@id")).split():
        spellings[name.lower()].add(name)
    matcher, styles = cssselect2.Matcher(), {}
    for sheet in root.iter("style"):
        for rule in tinycss2.parse_stylesheet(sheet.text or "", skip_comments=True, skip_whitespace=True):
            at_rule = f"@{rule.at_keyword} {_serialize_tokens(rule.prelude)}" if rule.type == "at-rule" else ""
            if rule.type == "error" or IGNORED_RULE.match(at_rule):
                continue
            is_conditional = at_rule or sheet.get("media", "all") not in ("all", "screen")
            if is_conditional or "{" in (block := _serialize_tokens(rule.content)):
                return None
            # In quirks mode, classes and IDs match in any letter case.
            if any(spellings[name.lower()] - {name} for name in SELECTOR_NAME.findall(_serialize_tokens(rule.prelude))):
                return None
            try:
                for selector in cssselect2.compile_selector_list(rule.prelude):
                    matcher.add_selector(selector, _parse_declarations(block))
            except cssselect2.SelectorError:
                return None
    for wrapper in cssselect2.ElementWrapper.from_html_root(root).iter_subtree():
        element, matches = wrapper.etree_element, matcher.match(wrapper)
        declarations = [item for *_, pseudo_element, items in matches if not pseudo_element for item in items]
        declarations += _parse_declarations(element.get("style", ""))
        values = {name: text.lower() for key, name in STYLE_ATTRIBUTES.items() if (text := element.get(key))}
        values |= {name: value for _, name, value in sorted(declarations, key=lambda item: item[0])}
        generated = [item[1:] for *_, pseudo_element, items in matches if pseudo_element for item in items]
        if any(OVERLAY_DECLARATION.match(":".join(item)) for item in [*values.items(), *generated]):
            return None
        if any(_may_hide_text(*item) for item in values.items()) and (
            element.text_content().strip() or element.xpath("descendant-or-self::input[@value]")
        ):
            return None
        styles[element] = values
    return styles


@functools.lru_cache(maxsize=1024)
def _may_hide_text(name: str, value: str) -> bool:
    if name not in (*TEXT_COLOR_NAMES, "background") or value in ("inherit", "none", "initial"):
        return bool(LAYOUT_DECLARATION.match(f"{name}:{value}"))
    if name in TEXT_COLOR_NAMES:
        return value != "windowtext" and min(parse_opaque_color(value) or [255]) > MAXIMUM_TEXT_LEVEL
    return value != "transparent" and min(parse_opaque_color(value) or [0]) < MAXIMUM_TEXT_LEVEL + MINIMUM_CONTRAST


def _serialize_tokens(tokens: list[Any]) -> str:
    return "".join(token.serialize() for token in tokens if token.type not in ("comment", "error")).strip()


@functools.lru_cache(maxsize=1024)
def _parse_declarations(block: str) -> list[tuple[bool, str, str]]:
    """Returns whether each declaration is important, its name and its value."""
    return [
        (item.important, PROPERTY_NAMES.get(item.lower_name, item.lower_name), _serialize_tokens(item.value).lower())
        for item in tinycss2.parse_blocks_contents(block)
        if item.type == "declaration"
    ]
