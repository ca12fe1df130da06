"""Applies the CSS cascade to an HTML document, as a desktop browser with a light theme does."""

import collections
import contextlib
import functools
import re
from collections.abc import Callable, Iterator
from typing import Any
from urllib.parse import urljoin

import cssselect2
import tinycss2
from lxml.html import HtmlElement

WINDOW_WIDTH_PIXELS = 1280
WIDTH_CONDITION = re.compile(r"(min-|max-|)(?:device-)?width\s*([:<>])=?\s*(\d*\.?\d+)(r?em|)")
FALSE_CONDITION = re.compile(r"\b(print|speech|aural|braille|handheld|dark|portrait|forced-colors|coarse)\b")
IMPORT = re.compile(r"""(?i:url\(\s*)?(?:["']([^"']+)|([^\s)]+))""")
SELECTOR_SEPARATOR = re.compile(r",(?![^(]*\)|[^[]*\])")
VARIABLE = re.compile(r"var\(\s*(--[^\s,()]+)\s*(?:,((?:[^()]|(?<!var)\([^()]*\))*))?\)")
# With these, a pseudo-element such as ::after adds words or numbers, or may cover text.
GENERATED = re.compile(r"content:(?!none|normal).*[^\W_]|position:(absolute|fixed)")
MAXIMUM_VARIABLE_DEPTH, MAXIMUM_VALUE_LENGTH = 8, 1000
# Properties that override one another share a name.
PROPERTY_NAMES = {"background-color": "background", "list-style-type": "list-style", "font": "font-size"}
PROPERTY_NAMES |= {"text-decoration-line": "text-decoration", "overflow-y": "overflow"}
STYLE_ATTRIBUTES = {"color": "color", "text": "color", "bgcolor": "background", "face": "font-family"}

# Maps an element to the values that it does not inherit, in lowercase.
Styles = collections.defaultdict[HtmlElement, dict[str, str]]
Declarations = list[tuple[bool, str, str]]


def compute_styles(root: HtmlElement, read_resource: Callable[[str], str]) -> Styles:
    """Resolves color attributes, style sheets and style attributes. `read_resource` returns the content of a URL."""
    matcher, imported_urls, layers = cssselect2.Matcher(), set(), [""]

    def add_sheet(url: str, layer: int) -> None:
        if url not in imported_urls:
            imported_urls.add(url)
            add_rules(tinycss2.parse_stylesheet(read_resource(url)), url, layer)

    def add_rules(rules: list[Any], url: str, layer: int, selectors: str = "") -> None:
        for selector in _compile_selectors(selectors) if (declarations := _list_declarations(rules)) else ():
            matcher.add_selector(selector, (layer, declarations))
        for rule in (rule for rule in rules if rule.type in ("qualified-rule", "at-rule")):
            prelude = _serialize_tokens(rule.prelude)
            children = tinycss2.parse_blocks_contents(rule.content or [])
            if rule.type == "qualified-rule":
                nested = ",".join(part if "&" in part else f"& {part}" for part in SELECTOR_SEPARATOR.split(prelude))
                nested = ",".join(nested.replace("&", parent.strip()) for parent in SELECTOR_SEPARATOR.split(selectors))
                add_rules(children, url, layer, nested if selectors else prelude)
            elif rule.lower_at_keyword == "import" and (match := IMPORT.match(prelude)):
                if _matches_media(prelude[match.end() :]):
                    add_sheet(urljoin(url, match[1] or match[2]), layer)
            elif rule.lower_at_keyword == "layer":
                layers.extend(names := [f"@{name.strip()}" for name in prelude.split(",")])
                add_rules(children, url, layers.index(names[0]), selectors)
            elif rule.lower_at_keyword in ("media", "supports", "container", "scope") and _matches_media(prelude):
                add_rules(children, url, layer, selectors)

    for element in (item for item in root.iter("style", "link") if _matches_media(item.get("media", ""))):
        if element.tag == "style" and next(element.iterancestors("noscript", "template"), None) is None:
            add_rules(tinycss2.parse_stylesheet(re.sub(r"<!\[CDATA\[|\]\]>", "", element.text or "")), "", 0)
        elif {"stylesheet", "alternate"} & set(element.get("rel", "").lower().split()) == {"stylesheet"}:
            add_sheet(element.get("href", ""), 0)
    styles: Styles = collections.defaultdict(dict)
    variables: Styles = collections.defaultdict(dict)
    for wrapper in cssselect2.ElementWrapper.from_html_root(root).iter_subtree():
        element = wrapper.etree_element
        selected = matcher.match(wrapper)
        matches = [payload for _, _, pseudo_element, payload in selected if not pseudo_element]
        matches.sort(key=lambda match: match[0] or len(layers))
        declarations = [item for _, block in matches for item in block] + _parse_attribute(element.get("style", ""))
        values = {name: _add_number_sign(text) for key, name in STYLE_ATTRIBUTES.items() if (text := element.get(key))}
        values |= {name: value for _, name, value in sorted(declarations, key=lambda item: item[0])}
        generated = (item for _, _, pseudo_element, (_, block) in selected if pseudo_element for item in block)
        if any(GENERATED.match(f"{name}:{value}") for _, name, value in generated):
            values["generated-content"] = ""
        own, inherited = {name: values[name] for name in values if name[:2] == "--"}, variables[element.getparent()]
        scope = variables[element] = inherited | own if own else inherited
        styles[element] = {name: _substitute_variables(values[name], scope) for name in values if name not in own}
    return styles


def _add_number_sign(color: str) -> str:
    return re.sub("^(?=[0-9a-f]{6}$)", "#", color.strip().lower())


def _serialize_tokens(tokens: list[Any]) -> str:
    return "".join(token.serialize() for token in tokens if token.type not in ("comment", "error")).strip()


def _list_declarations(items: list[Any]) -> Declarations:
    return [
        (item.important, PROPERTY_NAMES.get(item.lower_name, item.lower_name), _serialize_tokens(item.value).lower())
        for item in items
        if item.type == "declaration"
    ]


@functools.lru_cache(maxsize=1024)
def _parse_attribute(style: str) -> Declarations:
    return _list_declarations(tinycss2.parse_blocks_contents(style))


def _compile_selectors(selectors: str) -> Iterator[Any]:
    """A pseudo-class that cssselect2 does not know must not invalidate the other selectors of its list."""
    for selector in SELECTOR_SEPARATOR.split(selectors):
        with contextlib.suppress(cssselect2.SelectorError):
            yield from cssselect2.compile_selector_list(selector)


def _matches_media(queries: str) -> bool:
    def matches_query(query: str) -> bool:
        return not FALSE_CONDITION.search(query) and all(
            (float(number) * (16 if unit else 1) <= WINDOW_WIDTH_PIXELS) == (prefix == "min-" or operator == ">")
            for prefix, operator, number, unit in WIDTH_CONDITION.findall(query)
        )

    return any(matches_query(query) != query.strip().startswith("not") for query in queries.lower().split(","))


def _substitute_variables(value: str, variables: dict[str, str]) -> str:
    for _ in range(MAXIMUM_VARIABLE_DEPTH if "var(" in value else 0):
        value = VARIABLE.sub(lambda match: variables.get(match[1], match[2] or ""), value)[:MAXIMUM_VALUE_LENGTH]
    return value.strip()
