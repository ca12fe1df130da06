"""Finds the elements that a page's scripts or remote style sheets may hide. No script runs, and nothing is loaded."""

import re
from typing import Any

import cssselect2
import tree_sitter
import tree_sitter_javascript
from lxml.html import HtmlElement

from sparsemerge.documents.html_resources import is_remote

# The classes with which the common style sheet libraries hide or strike text, and those that undo it on a desktop.
HIDING_CLASS = re.compile(
    r"(is-|uk-|w3-)?(hidden|hide|invisible)|d-none|sr-only|visually-?hidden|(text-decoration-)?line-through"
)
DESKTOP_CLASS = re.compile(r"d-(sm|md|lg|xl)-(?!none).*|(sm|md|lg|xl):(block|flex|inline|grid|table|visible).*")
REMOTE_IMPORT = re.compile(r"""(?i)@import\s*(url\(\s*)?["']?(https?:)?//""")
# These match what follows an element in a statement, without spaces and quotation marks.
HIDING_EFFECT = re.compile(
    r"hidden=(true|!0|hidden)|style\.(display=none|visibility=hidden)|(innerHTML|innerText|textContent)=$"
    r"|(hide|fadeOut|slideUp|remove|empty)\([\d,]*\)|css\(\{?(display[,:]none|visibility[,:]hidden)"
    rf"|setAttribute\(hidden,|(classList\.add|addClass)\(({HIDING_CLASS.pattern})\)"
)
SHOWING_EFFECT = re.compile(
    r"hidden=(false|!1)|style\.(display=|visibility=)|(innerHTML|innerText|textContent)=.|(show|fadeIn|slideDown)\("
)
SELECTOR_FORMATS = {"getElementById": '[id="{}"]', "getElementsByClassName": ".{}"}
SELECTOR_FORMATS |= dict.fromkeys(["querySelector", "querySelectorAll", "$", "jQuery"], "{}")
# A function that follows this text runs without an action of the reader.
LOAD_CALL = re.compile(
    r"(\$|jQuery|\.ready|\.forEach|\.each|setTimeout)\($|\((load|DOMContentLoaded),$|\.(load\(|onload=)$"
)
FUNCTION_TYPES = ("function_declaration", "function_expression", "arrow_function", "method_definition")
MAXIMUM_DEPTH, MAXIMUM_STATEMENT_BYTES = 200, 200
JAVASCRIPT = tree_sitter.Language(tree_sitter_javascript.language())


def list_suspect_elements(root: HtmlElement) -> list[HtmlElement]:
    """Returns the elements below `body` that are probably not displayed once the page has loaded online."""
    elements = []
    links = root.xpath("//link[contains(translate(@rel, 'STYLEH', 'styleh'), 'stylesheet')]/@href")
    if any(map(is_remote, links)) or any(map(REMOTE_IMPORT.search, root.xpath("//style/text()"))):
        for element in root.xpath("//body//*[@class]"):
            names = element.get("class").split()
            if any(map(HIDING_CLASS.fullmatch, names)) and not any(map(DESKTOP_CLASS.fullmatch, names)):
                elements.append(element)
    scanner, matcher = _ScriptScanner(), cssselect2.Matcher()
    for source in root.xpath("//script[not(@src)]/text() | //body/@onload"):
        scanner.scan_script(source)
    if not (selectors := scanner.hidden_selectors - scanner.shown_selectors):
        return elements
    for text in selectors:
        try:
            for selector in cssselect2.compile_selector_list(text):
                matcher.add_selector(selector, None)
        except cssselect2.SelectorError:
            continue
    wrappers = cssselect2.ElementWrapper.from_html_root(root).iter_subtree()
    elements += [wrapper.etree_element for wrapper in wrappers if matcher.match(wrapper)]
    return [element for element in elements if element.tag not in ("html", "body")]


class _ScriptScanner:
    """Collects the selectors of the elements that code which runs at the page's load hides, under any condition."""

    def __init__(self) -> None:
        self.hidden_selectors: set[str] = set()
        self.shown_selectors: set[str] = set()  # Those of a branch, which some readers see.
        self._selectors: dict[str, str] = {}  # By variable.
        self._functions: dict[str, Any] = {}

    def scan_script(self, source: str) -> None:
        """Continues with the variables and functions of the earlier scripts."""
        self._visit_node(tree_sitter.Parser(JAVASCRIPT).parse(source.encode(errors="replace")).root_node, 0)

    def _visit_node(self, node: Any, depth: int) -> None:
        if depth > MAXIMUM_DEPTH:
            return
        children = node.named_children
        self._functions |= {
            _get_text(child.child_by_field_name("name")): child
            for child in children
            if child.type == "function_declaration"
        }
        self._apply_node(node)
        for child in children:
            is_name = child.type == "identifier" and _get_text(child) in self._functions
            if child.type not in FUNCTION_TYPES and not is_name:
                self._visit_node(child, depth + 1)
            elif _is_called_at_load(child):
                function = self._functions.pop(_get_text(child)) if is_name else child
                parameter = function.child_by_field_name("parameter") or function.child_by_field_name("parameters")
                if node.type == "arguments":  # The callback of forEach gets each element.
                    self._assign_variable(parameter, node.prev_named_sibling.child_by_field_name("object"))
                self._visit_node(function.child_by_field_name("body"), depth + 1)

    def _apply_node(self, node: Any) -> None:
        if node.type == "variable_declarator":
            self._assign_variable(node.child_by_field_name("name"), node.child_by_field_name("value"))
        elif node.type in ("for_in_statement", "assignment_expression") and (left := node.child_by_field_name("left")):
            self._assign_variable(left, node.child_by_field_name("right"))
        if node.type not in ("assignment_expression", "call_expression") or not node.named_children:
            return
        target = node.named_children[0]
        while target.type == "member_expression":
            if selector := self._find_selector(target := target.child_by_field_name("object")):
                effect = _get_text(node, target.end_byte - node.start_byte).lstrip("?.")
                if HIDING_EFFECT.match(effect):
                    self.hidden_selectors.add(selector)
                elif SHOWING_EFFECT.match(effect) and _is_conditional(node):
                    self.shown_selectors.add(selector)
                elif SHOWING_EFFECT.match(effect):
                    self.hidden_selectors.discard(selector)

    def _assign_variable(self, variable: Any, value: Any) -> None:
        if variable and variable.type in ("identifier", "formal_parameters"):
            self._selectors[_get_text(variable).strip("()").partition(",")[0]] = self._find_selector(value)

    def _find_selector(self, node: Any) -> str:
        """Returns the CSS selector of the elements that the expression `node` denotes, or ""."""
        while node and node.type == "subscript_expression":
            node = node.child_by_field_name("object")
        if node and node.type == "identifier":  # Each ID is also a global variable.
            return self._selectors.get(name := _get_text(node), f'[id="{name}"]')
        if not node or node.type != "call_expression" or not (arguments := node.child_by_field_name("arguments")):
            return ""
        name = _get_text(node.named_children[0]).removeprefix("document.")
        if name in SELECTOR_FORMATS and [child.type for child in arguments.named_children] == ["string"]:
            return SELECTOR_FORMATS[name].format(arguments.named_children[0].text[1:-1].decode())
        return ""


def _get_text(node: Any, start: int = 0, end: int | None = None) -> str:
    return re.sub(r"""[\s"'`]""", "", node.text[start:end][:MAXIMUM_STATEMENT_BYTES].decode(errors="replace"))


def _is_called_at_load(node: Any) -> bool:
    while node.parent.type == "parenthesized_expression":
        node = node.parent
    if (owner := node.parent).type == "call_expression":
        return True
    if owner.type not in ("arguments", "assignment_expression"):
        return False
    owner = owner.parent if owner.type == "arguments" else owner
    end = node.start_byte - owner.start_byte
    return bool(LOAD_CALL.search(_get_text(owner, max(0, end - MAXIMUM_STATEMENT_BYTES), end)))


def _is_conditional(node: Any) -> bool:
    while (node := node.parent) and node.type not in ("if_statement", "switch_statement", "ternary_expression"):
        pass
    return bool(node)
