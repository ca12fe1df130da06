"""Applies the CSS cascade to an HTML document, and removes the text that its styles hide."""

import collections
import contextlib
import re
from collections.abc import Iterator
from typing import Any

import cssselect
import tinycss2
from lxml.html import HtmlElement
from tinycss2.color4 import Color, parse_color

from sparsemerge.documents.extraction import is_illegible

HIDING_DECLARATION = re.compile(
    r"display:none|(content-)?visibility:(hidden|collapse)|text-decoration.*line-through.*"
    r"|opacity:[0.]+%?|mso-hide:all|mso-element:comment.*"
)
HIDDEN_TAGS = ("del", "s", "strike", "template")
LONGHAND_NAMES = {"background": "background-color", "list-style": "list-style-type"}
ATTRIBUTE_PROPERTIES = {"color": "color", "text": "color", "bgcolor": "background-color"}
FONT_SIZE = re.compile(r"(\d*\.?\d+)([a-z%]*)")
DEFAULT_SIZE_POINTS = 12.0

# Maps an element to the values that it does not inherit, in lowercase.
Styles = collections.defaultdict[HtmlElement, dict[str, str]]


def compute_styles(root: HtmlElement) -> Styles:
    """Resolves color attributes, style elements and style attributes by importance, specificity and order."""
    blocks = []
    for sheet in root.xpath("//style[not(@media = 'print')]/text()"):
        for rule in _iterate_screen_rules(tinycss2.parse_stylesheet(sheet)):
            for specificity, elements in _select_elements(root, tinycss2.serialize(rule.prelude)):
                blocks.append(((0, *specificity), elements, rule.content))
    blocks += [((1,), [element], element.get("style")) for element in root.xpath("//*[@style]")]
    declarations = [
        ((item.important, specificity), elements, item)
        for specificity, elements, content in blocks
        for item in tinycss2.parse_blocks_contents(content, skip_comments=True)
        if item.type == "declaration"
    ]
    styles: Styles = collections.defaultdict(dict)
    for attribute, name in ATTRIBUTE_PROPERTIES.items():
        for element in root.xpath(f"//*[@{attribute}]"):
            styles[element][name] = element.get(attribute).lower()
    for _, elements, declaration in sorted(declarations, key=lambda entry: entry[0]):
        value = tinycss2.serialize(token for token in declaration.value if token.type != "comment").strip().lower()
        for element in elements:
            styles[element][LONGHAND_NAMES.get(declaration.lower_name, declaration.lower_name)] = value
    return styles


def remove_hidden_html_text(root: HtmlElement, styles: Styles) -> int:
    """Removes hidden, struck-through and illegible text, and returns the number of its characters."""
    character_count = 0
    stack = [(root, "", "", DEFAULT_SIZE_POINTS)]
    has_external_styles = bool(root.xpath("//link[@rel = 'stylesheet']"))
    while stack:
        element, color, background, size_points = stack.pop()
        style = styles[element]
        has_hiding_style = any(HIDING_DECLARATION.fullmatch(f"{name}:{value}") for name, value in style.items())
        if has_hiding_style or element.tag in HIDDEN_TAGS or "hidden" in element.attrib:
            character_count += len(element.text_content())
            element.clear(keep_tail=True)
            element.tag = "span"
            continue
        color = _resolve_color(style.get("color", ""), color) or color
        own_background = _resolve_color(style.get("background-color", ""), color)
        background = background if own_background in ("", "transparent") else own_background
        size_points = _resolve_size(style.get("font-size", ""), size_points)
        may_have_background = has_external_styles and next(element.iterancestors("table"), None) is not None
        if color == "transparent" or is_illegible(color, background, size_points, may_have_background):
            for node, attribute in [(element, "text"), *((child, "tail") for child in element)]:
                if text := (getattr(node, attribute) or "").strip():
                    character_count += len(text)
                    setattr(node, attribute, "")
        stack += [(child, color, background, size_points) for child in element.iterchildren("*")]
    return character_count


def _iterate_screen_rules(rules: list[Any]) -> Iterator[Any]:
    for rule in rules:
        if rule.type == "qualified-rule":
            yield rule
        elif rule.type == "at-rule" and rule.content:
            condition = tinycss2.serialize(rule.prelude).strip().lower()
            if condition not in ("print", "only print", "(prefers-color-scheme: dark)"):
                yield from _iterate_screen_rules(tinycss2.parse_rule_list(rule.content))


def _select_elements(root: HtmlElement, selectors: str) -> Iterator[tuple[tuple[int, ...], list[HtmlElement]]]:
    """Yields the specificity and the matches of each valid selector. A pseudo-element has no text of the document."""
    with contextlib.suppress(cssselect.SelectorSyntaxError):
        for selector in cssselect.parse(selectors):
            with contextlib.suppress(cssselect.ExpressionError):
                path = cssselect.HTMLTranslator().selector_to_xpath(selector, translate_pseudo_elements=True)
                yield selector.specificity(), root.xpath(path)


def _resolve_color(value: str, current_color: str) -> str:
    """Returns hexadecimal RGB, "transparent", "" for the parent's color, or `value` if it is no sRGB color."""
    if value in ("", "inherit", "unset", "none"):
        return ""
    for token in () if "url(" in value else tinycss2.parse_component_value_list(value.replace("windowtext", "black")):
        color = parse_color(token)
        if isinstance(color, str):  # currentcolor
            return current_color or "000000"
        if isinstance(color, Color) and color.space in ("srgb", "hsl", "hwb"):
            channels = (round(255 * min(max(channel or 0, 0), 1)) for channel in color.to("srgb").coordinates)
            return bytes(channels).hex() if color.alpha else "transparent"
    return value


def _resolve_size(value: str, parent_points: float) -> float:
    if not (match := FONT_SIZE.fullmatch(value)):
        return parent_points if value in ("", "inherit", "unset", "smaller") else DEFAULT_SIZE_POINTS
    points_per_unit = {"pt": 1, "px": 0.75, "em": parent_points, "%": parent_points / 100}
    return float(match[1]) * points_per_unit.get(match[2], DEFAULT_SIZE_POINTS)
