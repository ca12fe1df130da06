"""Reads HTML with inscriptis, after removing what a browser hides or strikes through."""

import contextlib
import re

import lxml.html
from cssselect import SelectorError
from inscriptis.css_profiles import CSS_PROFILES
from inscriptis.html_engine import Inscriptis
from inscriptis.model.config import ParserConfig

from sparsemerge.documents.extraction import Extraction, describe_hidden_text, format_list_label, is_illegible

HIDING_DECLARATION = re.compile(
    r"display\s*:\s*none|visibility\s*:\s*hidden|text-decoration[^;]*line-through"
    r"|opacity\s*:\s*0(?![.\d])|mso-hide\s*:\s*all|mso-element\s*:\s*comment",
    re.IGNORECASE,
)
STYLE_COMMENT = re.compile(r"/\*.*?(\*/|$)|<!--|-->|@media\s+print\s*\{([^{}]*\{[^{}]*\})*\s*\}", re.DOTALL)
LIST_MARKERS = {"a": "lower_alpha", "A": "upper_alpha", "i": "lower_roman", "I": "upper_roman"}


def extract_html_text(markup: str) -> Extraction:
    """Returns one line per paragraph or table row. Nothing that `markup` refers to is loaded."""
    if not markup.strip():
        return Extraction("")
    root = lxml.html.document_fromstring(markup.encode(), lxml.html.HTMLParser(encoding="utf-8", huge_tree=True))
    hidden_count = 0
    for element in _find_hidden_elements(root):
        hidden_count += len(element.text_content())
        element.clear(keep_tail=True)
        element.tag = "span"
    for ordered_list in root.findall(".//ol"):
        number = _parse_number(ordered_list.get("start", ""), 1)
        for item in ordered_list.findall("li"):
            number = _parse_number(item.get("value", ""), number)
            marker = _get_style(ordered_list, "list-style(?:-type)?") or LIST_MARKERS.get(ordered_list.get("type"), "")
            label = format_list_label(marker.replace("latin", "alpha"), number)
            first = item[0] if len(item) and item[0].tag == "p" and not (item.text or "").strip() else item
            first.text = f"{label} {first.text or ''}"
            item.tag, number = "div", number + 1
    # inscriptis would align the cells of a row in columns, which interleaves their paragraphs.
    for element in list(root.iter("table", "tr", "td", "th")):
        element.tag, element.tail = "span" if element.tag in ("td", "th") else "div", f" {element.tail or ''}"
    lines = Inscriptis(root, ParserConfig(css=CSS_PROFILES["strict"])).get_text().splitlines()
    return Extraction("\n".join(filter(None, map(str.strip, lines))), describe_hidden_text(hidden_count))


def _parse_number(text: str, default: int) -> int:
    return int(text) if text.isdecimal() else default


def _get_style(element: lxml.html.HtmlElement, name_pattern: str) -> str | None:
    match = re.search(rf"(?:^|;)\s*{name_pattern}\s*:\s*([^;\s]+)", element.get("style", ""), re.IGNORECASE)
    return match[1] if match else None


def _is_illegible_element(element: lxml.html.HtmlElement) -> bool:
    """Reports whether the text of `element` is tiny or has the color of its background."""
    chain = [element, *element.iterancestors()]
    colors = [_get_style(item, "color") or item.get("color") for item in chain]
    backgrounds = [_get_style(item, "background(?:-color)?") or item.get("bgcolor") for item in chain]
    color, background = (next(filter(None, values), None) for values in (colors, backgrounds))
    size = next(filter(None, (_get_style(item, "font-size") for item in chain)), "")
    size_points = 0 if re.fullmatch(r"0[a-z%]*|[12](\.0)?p[tx]", size) else None
    return is_illegible(color, background, size_points, any(item.tag == "table" for item in chain))


def _find_hidden_elements(root: lxml.html.HtmlElement) -> list[lxml.html.HtmlElement]:
    elements = root.xpath("//del | //s | //strike | //template | //*[@hidden]")
    elements += [element for element in root.xpath("//*[@style]") if HIDING_DECLARATION.search(element.get("style"))]
    leaves = root.xpath("//*[not(*) and text() and ancestor-or-self::*[@style or @color or @bgcolor]]")
    elements += filter(_is_illegible_element, leaves)
    for rule in STYLE_COMMENT.sub("", "".join(root.xpath("//style/text()"))).split("}"):
        prelude, _, declarations = rule.rpartition("{")
        for selector in prelude.rpartition("{")[2].split(",") if HIDING_DECLARATION.search(declarations) else ():
            with contextlib.suppress(SelectorError):  # For example a pseudo-element, which has no text of the document.
                elements += root.cssselect(selector)
    return elements
