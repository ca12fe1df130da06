"""Removes the text that an HTML document's styles hide. Without a layout, what may be hidden counts as hidden."""

import functools
import re

import tinycss2
from lxml.html import HtmlElement
from tinycss2.color4 import Color, parse_color

from sparsemerge.documents.extraction import MAXIMUM_TINY_POINTS, MINIMUM_CONTRAST, POINTS_PER_UNIT, replace_own_text
from sparsemerge.documents.html_styles import Styles

HIDDEN_ELEMENTS = (
    "//del | //s | //strike | //template | //noscript | //noembed | //iframe | //canvas | //video | //audio | //object"
    " | //svg | //*[@hidden or @popover] | //dialog[not(@open)] | //details[not(@open)]/*[not(self::summary)]"
    " | //option[not(@selected)] | //xml | //*[starts-with(@class, 'msocom')]"
)
HIDING_DECLARATION = re.compile(
    r"display:(none|table-column.*)|(content-)?visibility:(hidden|collapse)|text-decoration:.*line-through.*"
    r"|mso-hide:all|mso-element:comment.*|(-webkit-)?(clip|clip-path|mask|mask-image):.*\(.*"
    r"|filter:.*(blur|opacity|contrast)\(.*|transform:.*rotate[xy]\(-?[1-9].*"
)
LENGTH = re.compile(r"(?<![\w.#])([-+]?\d*\.?\d+(?:e\d+)?)([a-z%]*)")
DEFAULT_SIZE_POINTS = 12.0
# The displacements in points that leave a box on the page. A list's hanging indent is negative.
OFFSET_RANGES: dict[str, tuple[float, float]] = {
    **dict.fromkeys(["left", "right", "bottom", "inset", "text-indent", "margin", "margin-left"], (-500, 959)),
    **dict.fromkeys(["transform", "translate", "margin-inline-start", "inset-inline-start"], (-500, 959)),
    **dict.fromkeys(["top", "margin-top"], (-500, float("inf"))),
}
SIZE_PROPERTIES = ("width", "height", "max-width", "max-height")
INSETS = ("left", "right", "top", "bottom")

Rgba = tuple[float, ...]
BLACK, WHITE, TRANSPARENT = (0.0, 0.0, 0.0, 1.0), (1.0, 1.0, 1.0, 1.0), (0.0, 0.0, 0.0, 0.0)


def remove_hidden_html_text(root: HtmlElement, styles: Styles, hidden: set[HtmlElement]) -> int:
    """Removes `hidden`, and hidden, struck-through and illegible text. Returns the number of removed characters."""
    character_count = sum(map(replace_own_text, root.xpath("//details[not(@open)]")))
    hidden = hidden | set(root.xpath(HIDDEN_ELEMENTS))
    pictures = root.xpath("//body//*[text()[normalize-space()] or self::p or self::span]/*[self::img or self::svg]")
    hidden |= {picture.getparent() for picture in pictures if _is_cover(styles[picture])}
    stack: list[tuple[HtmlElement, Rgba, Rgba, float, float]] = [(root, BLACK, WHITE, 1, DEFAULT_SIZE_POINTS)]
    while stack:
        element, color, background, opacity, size_points = stack.pop()
        style = styles[element]
        size_points = _resolve_size(style, size_points)
        if element in hidden or _is_box_hidden(style, size_points):
            character_count += len(element.text_content().strip())
            element.clear(keep_tail=True)
            element.tag = "span"
            continue
        color = _parse_color(style.get("-webkit-text-fill-color") or style.get("color", ""), color) or color
        fill = _parse_color(style.get("background", ""), color) or TRANSPARENT
        background = tuple(back + fill[3] * (front - back) for front, back in zip(fill, background, strict=True))
        opacity *= _parse_factor(style.get("opacity", ""))
        contrast = 255 * opacity * color[3] * max(abs(color[index] - background[index]) for index in range(3))
        if contrast < MINIMUM_CONTRAST or size_points <= MAXIMUM_TINY_POINTS:
            character_count += replace_own_text(element)
        stack += [(child, color, background, opacity, size_points) for child in element.iterchildren("*")]
        if fill[3] * opacity > 0.8 and not len(element) and _is_cover(style):
            blocks = (item for item in element.iterancestors() if styles[item].get("position", "static") != "static")
            hidden.add(container := next(blocks, element if (element.text or "").strip() else root))
            stack.append((container, color, background, opacity, size_points))
    return character_count


def _parse_lengths(value: str, em_points: float = DEFAULT_SIZE_POINTS) -> list[float]:
    units = POINTS_PER_UNIT | {"em": em_points}
    return [float(number) * units.get(unit, DEFAULT_SIZE_POINTS) for number, unit in LENGTH.findall(value)]


def _parse_factor(value: str) -> float:
    return min((abs(float(number)) / (100 if unit else 1) for number, unit in LENGTH.findall(value)), default=1)


def _is_box_hidden(style: dict[str, str], size_points: float) -> bool:
    is_clipped = style.get("overflow", style.get("overflow-x", "visible")) != "visible"
    for name, value in style.items():
        if name in OFFSET_RANGES and " - " not in value and (name not in INSETS or "position" in style):
            minimum, maximum = OFFSET_RANGES[name]
            if name in ("left", "top") and style.get("position") in ("absolute", "fixed"):
                minimum = -4 * size_points
            if not all(minimum < length < maximum for length in _parse_lengths(value, size_points)):
                return True
        sizes = _parse_lengths(value, size_points) if is_clipped and name in SIZE_PROPERTIES else []
        if HIDING_DECLARATION.fullmatch(f"{name}:{value}") or (sizes and max(sizes) < size_points / 2):
            return True
    return False


def _is_cover(style: dict[str, str]) -> bool:
    """Reports whether an opaque element may lie over any text of its containing block."""
    if style.get("position") != "absolute" or style.get("z-index", "").startswith("-"):
        return False
    sizes = _parse_lengths(f"{style.get('width')} {style.get('height')}")
    return min(sizes, default=DEFAULT_SIZE_POINTS) > DEFAULT_SIZE_POINTS / 2


def _resolve_size(style: dict[str, str], size_points: float) -> float:
    if (value := style.get("font-size", "inherit")) not in ("", "inherit", "unset", "smaller", "larger"):
        # In the `font` shorthand, a number without a unit is a weight, and the line height follows the size.
        sizes = [(float(number), unit) for number, unit in LENGTH.findall(value) if unit or not float(number)]
        number, unit = sizes[0] if sizes and "calc" not in value else (DEFAULT_SIZE_POINTS, "pt")
        units = POINTS_PER_UNIT | {"em": size_points, "%": size_points / 100}
        size_points = number * units.get(unit, DEFAULT_SIZE_POINTS)
    scales = re.findall(r"scale\w*\(([^)]*)|matrix\(([^,]*)", style.get("transform", ""))
    return size_points * _parse_factor(f"{scales} {style.get('scale')} {style.get('zoom')}")


@functools.lru_cache(maxsize=1024)
def _parse_color(value: str, current_color: Rgba) -> Rgba | None:
    """Returns the first color in `value`, also in a function such as a gradient."""
    value = re.sub(r"\b(window|canvas)(text)?\b", lambda match: "black" if match[2] else "white", value)
    for token in tinycss2.parse_component_value_list(value):
        if isinstance(color := parse_color(token), str):
            return current_color
        if isinstance(color, Color):
            channels = (color.to("srgb") if color.space in ("hsl", "hwb") else color).coordinates
            if color.space in ("lab", "lch", "oklab", "oklch"):  # The lightness approximates a gray level.
                channels = [(channels[0] or 0) / (1 if "ok" in color.space else 100)] * 3
            return (*(min(max(channel or 0, 0), 1) for channel in channels), color.alpha)
        if token.type == "function" and (inner := _parse_color(tinycss2.serialize(token.arguments), current_color)):
            return inner
    return None
