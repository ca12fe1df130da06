"""Removes the text that an HTML document's markup and styles hide in any layout."""

import functools
import re

import tinycss2
from lxml.html import HtmlElement
from tinycss2.color4 import Color, parse_color

from sparsemerge.documents.extraction import MAXIMUM_TINY_POINTS, MINIMUM_CONTRAST, POINTS_PER_UNIT, replace_own_text
from sparsemerge.documents.html_layout import depends_on_layout
from sparsemerge.documents.html_styles import Styles

HIDDEN_ELEMENTS = (
    "//del | //s | //strike | //template | //noscript | //noembed | //iframe | //canvas | //video | //audio | //object"
    " | //svg | //*[@hidden or @popover] | //dialog[not(@open)] | //details[not(@open)]/*[not(self::summary)]"
    " | //option[not(@selected)] | //xml | //*[starts-with(@class, 'msocom')]"
)
HIDING_DECLARATION = re.compile(
    r"display:(none|table-column.*)|(content-)?visibility:(hidden|collapse)|text-decoration:.*line-through.*"
    r"|mso-hide:all|mso-element:comment.*"
)
LENGTH = re.compile(r"(?<![\w.#])([-+]?\d*\.?\d+(?:e\d+)?)([a-z%]*)")
DEFAULT_SIZE_POINTS = 12.0

Rgba = tuple[float, ...]
BLACK, WHITE, TRANSPARENT = (0.0, 0.0, 0.0, 1.0), (1.0, 1.0, 1.0, 1.0), (0.0, 0.0, 0.0, 0.0)


def remove_hidden_html_text(root: HtmlElement, styles: Styles) -> tuple[int, bool]:
    """Removes hidden, struck-through and illegible text.

    Returns the number of removed characters, and whether only a layout can tell which text is visible.
    """
    character_count = sum(map(replace_own_text, root.xpath("//details[not(@open)]")))
    hidden, needs_layout = set(root.xpath(HIDDEN_ELEMENTS)), False
    root_size_points = _resolve_size(styles[root], DEFAULT_SIZE_POINTS, DEFAULT_SIZE_POINTS)
    stack: list[tuple[HtmlElement, Rgba, Rgba, float, float]] = [(root, BLACK, WHITE, 1, DEFAULT_SIZE_POINTS)]
    while stack:
        element, color, background, opacity, size_points = stack.pop()
        style = styles[element]
        size_points = _resolve_size(style, size_points, root_size_points)
        if element in hidden or any(HIDING_DECLARATION.fullmatch(f"{name}:{style[name]}") for name in style):
            character_count += len(element.text_content().strip())
            element.clear(keep_tail=True)
            element.tag = "span"
            continue
        needs_layout = needs_layout or depends_on_layout(element, style)
        color = _parse_color(style.get("-webkit-text-fill-color") or style.get("color", ""), color) or color
        fill = _parse_color(style.get("background", ""), color) or TRANSPARENT
        background = tuple(back + fill[3] * (front - back) for front, back in zip(fill, background, strict=True))
        opacity *= _parse_factor(style.get("opacity", ""))
        contrast = 255 * opacity * color[3] * max(abs(color[index] - background[index]) for index in range(3))
        if contrast < MINIMUM_CONTRAST or size_points <= MAXIMUM_TINY_POINTS:
            character_count += replace_own_text(element)
        stack += [(child, color, background, opacity, size_points) for child in element.iterchildren("*")]
    return character_count, needs_layout


def _parse_factor(value: str) -> float:
    return min((abs(float(number)) / (100 if unit else 1) for number, unit in LENGTH.findall(value)), default=1)


def _resolve_size(style: dict[str, str], size_points: float, root_size_points: float) -> float:
    if (value := style.get("font-size", "inherit")) not in ("", "inherit", "unset", "smaller", "larger"):
        # In the `font` shorthand, a number without a unit is a weight, and the line height follows the size.
        sizes = [(float(number), unit) for number, unit in LENGTH.findall(value) if unit or not float(number)]
        number, unit = sizes[0] if sizes else (DEFAULT_SIZE_POINTS, "pt")
        units = POINTS_PER_UNIT | {"em": size_points, "rem": root_size_points, "%": size_points / 100}
        size_points = number * units.get(unit, DEFAULT_SIZE_POINTS)
    return size_points


@functools.lru_cache(maxsize=1024)
def _parse_color(value: str, current_color: Rgba) -> Rgba | None:
    """Returns the first color in `value`."""
    value = re.sub(r"\b(window|canvas)(text)?\b", lambda match: "black" if match[2] else "white", value)
    for token in tinycss2.parse_component_value_list(value):
        if isinstance(color := parse_color(token), str):
            return current_color
        if isinstance(color, Color):
            channels = (color.to("srgb") if color.space in ("hsl", "hwb") else color).coordinates
            return (*(min(max(channel or 0, 0), 1) for channel in channels), color.alpha)
    return None
