"""Finds the elements that a page's scripts or remote style sheets may hide. No script runs, and nothing is loaded."""

import re
from typing import Any, NamedTuple

import cssselect2
import tinycss2
import tree_sitter
import tree_sitter_javascript
from lxml.html import HtmlElement

from sparsemerge.documents.html_resources import is_remote

# The classes with which the common style sheet libraries hide or strike text, and those that undo it on a desktop.
HIDING_CLASS = re.compile(
    r"(is-|uk-|w3-)?(hidden|hide|invisible)|d-none|sr-only|visually-?hidden|(text-decoration-)?line-through"
)
DISPLAY_VALUE = (
    r"(inline-)?(block|flex|grid|table)|inline|contents|flow-root|list-item|table-(row|cell|caption|\w+-group)"
)
DESKTOP_DISPLAY_CLASS = re.compile(rf"d-(sm|md|lg|xl)-(?!none).*|(sm|md|lg|xl):!?(?:{DISPLAY_VALUE})!?")
BREAKPOINTS = ("sm", "md", "lg", "xl")
OVERRIDING_CLASSES = {"invisible": "visible", "sr-only": "not-sr-only"}
IMPORTED_URL = re.compile(r"""(?i)@import\s*(?:url\(\s*)?["']?([^"')\s]*)""")
# The style sheets of these services only define fonts.
FONT_SERVICE_URL = re.compile(r"(?i)\s*(https?:)?//(fonts\.(googleapis\.com|bunny\.net)|use\.typekit\.net)/")
# These match what follows an element in a statement, without spaces and quotation marks. The name of the matching group
# is the mechanism, or its text for a class, and an effect undoes only those of the same mechanism.
STYLE = r"(style\.|css\(\{?)"
HIDING_EFFECT = re.compile(
    r"(?P<attribute>hidden=(true|!0|hidden)|setAttribute\(hidden,)"
    rf"|(?P<display>{STYLE}display[=,:]none|(hide|fadeOut|slideUp)\([\d,]*\))"
    rf"|(?P<visibility>{STYLE}visibility[=,:]hidden)"
    rf"|(?P<opacity>{STYLE}opacity[=,:]0(\.0+)?([,)}}]|$))"
    r"|(?P<content>(innerHTML|innerText|textContent)=$|(remove|empty)\([\d,]*\))"
    rf"|(classList\.add|addClass)\((?P<class>{HIDING_CLASS.pattern})\)"
)
SHOWING_EFFECT = re.compile(
    r"(?P<attribute>hidden=(false|!1)|removeAttribute\(hidden\))"
    rf"|(?P<display>{STYLE}display[=,:](?P<value>(inline-)?(block|flex|grid|table)|inline|(?=\)|$))"
    r"|(show|fadeIn|slideDown)\()"
    rf"|(?P<visibility>{STYLE}visibility[=,:]visible)"
    rf"|(?P<opacity>{STYLE}opacity[=,:]1(\.0+)?([,)}}]|$))"
    rf"|(classList\.remove|removeClass)\((?P<class>{HIDING_CLASS.pattern})\)"
)
# The values of `type` with which a script runs, and those with which a loader may run it. Others mark data.
SCRIPT_TYPE = re.compile(r"|module|(text|application)/(x-)?(java|ecma)script|text/javascript1\.[0-5]")
LOADER_SCRIPT_TYPE = re.compile(r".*(script|module|babel).*")
# These suffixes of a selector restrict it to its first element, as in jQuery, or to unknown ones.
FIRST_SUFFIX, UNKNOWN_INDEX_SUFFIX = ":first", ":eq(?)"
SELECTOR_FORMATS = {"getElementById": '[id="{}"]', "getElementsByClassName": ".{}"}
SELECTOR_FORMATS |= {"querySelectorAll": "{}", "$": "{}", "jQuery": "{}", "querySelector": "{}" + FIRST_SUFFIX}
PAGE_SELECTORS = {"document.documentElement": "html", "document.body": "body"}
REVEALING_VALUES = {"display": "block", "visibility": "visible", "opacity": "1"}
PAGE_HIDING_RULE = re.compile(
    r"((html|body|:root)[\s,]*)+\{(.*[;\s])?(display\s*:\s*none|visibility\s*:\s*hidden|opacity\s*:\s*0(?![\d.]))",
    re.IGNORECASE | re.DOTALL,
)
# The suffixes that the methods in a chain of jQuery calls add.
CHAINED_METHODS = {"hide": "", "delay": "", "first": FIRST_SUFFIX}
CONDITIONAL_TYPES = ("if_statement", "switch_statement", "ternary_expression", "binary_expression", "catch_clause")
LOOP_TYPES = ("for_statement", "for_in_statement", "while_statement", "do_statement")
JUMP_TYPES = {"return_statement", "throw_statement", "break_statement", "continue_statement"}
# The jumps that skip nothing after a statement of each type.
LOCAL_JUMP_TYPES = {name: {"break_statement", "continue_statement"} for name in LOOP_TYPES}
LOCAL_JUMP_TYPES["switch_statement"] = {"break_statement"}
CLASSIC_PHASE, MODULE_PHASE, READY_PHASE, LOAD_PHASE, TIMER_PHASE = range(5)
# A function that follows one of these texts runs without an action of the reader: in a later phase, or at once.
CALLBACK_CALLS = {
    READY_PHASE: re.compile(r"(\$|jQuery|\.ready)\($|\(DOMContentLoaded,$"),
    LOAD_PHASE: re.compile(r"\(load,$|\.(load\(|onload=)$"),
    TIMER_PHASE: re.compile(r"setTimeout\($"),
}
LOOP_CALL = re.compile(r"\.(forEach|each)\($")
FUNCTION_TYPES = ("function_declaration", "function_expression", "arrow_function", "method_definition")
MAXIMUM_DEPTH, MAXIMUM_STATEMENT_BYTES = 200, 200
JAVASCRIPT = tree_sitter.Language(tree_sitter_javascript.language())


class _Context(NamedTuple):
    """Where a statement runs. `guards` has a token for each earlier jump, loop or kind of script that can skip it."""

    is_conditional: bool = False
    guards: frozenset[object] = frozenset()
    phase: int = CLASSIC_PHASE

    def add_guard(self, token: object = None) -> "_Context":
        """Returns a copy with `token`, or else with a unique one."""
        return self._replace(guards=self.guards | {token or object()})


class _Effect(NamedTuple):
    selector: str
    mechanism: str | None
    is_hiding: bool
    context: _Context
    value: str = ""  # The inline value of a style that shows the element. An empty one removes the declaration.


ScriptEffects = list[tuple[HtmlElement, _Effect]]


def list_suspect_elements(root: HtmlElement, script_effects: ScriptEffects) -> list[HtmlElement]:
    """Returns the elements below `body` that are probably not displayed once the page has loaded online."""
    effects: dict[HtmlElement, list[_Effect]] = {}
    if _has_unknown_screen_styles(root):
        for element in root.xpath("//body//*[@class]"):
            names = element.get("class").split()
            hiding_names = [name for name in filter(HIDING_CLASS.fullmatch, names) if not _is_overridden(name, names)]
            effects[element] = [_Effect("", name, True, _Context()) for name in hiding_names]
    for element, effect in script_effects:
        if effect.mechanism != "opacity":  # The computed values of a fade are unknown.
            effects.setdefault(element, []).append(effect)
    # Without a style sheet, the text that it hides would be read.
    return [item for item in effects if item.tag not in ("html", "body", "style", "link") and _is_hidden(effects[item])]


def _is_overridden(hiding_name: str, names: list[str]) -> bool:
    """Reports whether a class in `names` resets, on a desktop, the property that the class `hiding_name` sets."""
    for index, width in enumerate(BREAKPOINTS):  # A hiding class cancels the classes of narrower screens.
        if f"{width}:{hiding_name}" in names or f"d-{width}-none" in names:
            names = [name for name in names if not name.removeprefix("d-").startswith(BREAKPOINTS[:index])]
    if re.fullmatch(r"(\w+-)?invisible|sr-only|visually-?hidden|.*line-through", hiding_name):
        override = OVERRIDING_CLASSES.get(hiding_name)
        return bool(override) and any(re.fullmatch(rf"(sm|md|lg|xl):!?{override}!?", name) for name in names)
    return any(map(DESKTOP_DISPLAY_CLASS.fullmatch, names))


def reveal_page(script_effects: ScriptEffects) -> None:
    """Undoes a style that hides the whole page until a script shows it, as a protection against framing does."""
    page_effects: dict[HtmlElement, list[_Effect]] = {}
    for element, effect in script_effects:
        if element.tag in ("html", "body") and (effect.is_hiding or effect.mechanism in REVEALING_VALUES):
            page_effects.setdefault(element, []).append(effect)
    # An opacity of 0 often starts a fade, so it does not cancel the other properties.
    if any(_is_hidden([item for item in effects if item.mechanism != "opacity"]) for effects in page_effects.values()):
        return
    for element, effects in page_effects.items():
        values = {effect.mechanism: effect.value for effect in effects if not effect.is_hiding}
        if _is_hidden(effects):
            values.pop("opacity", None)
        for name, value in values.items():
            style = re.sub(rf"(?i)(?<![\w-]){name}\s*:\s*(none|hidden|0)[^;]*", "", element.get("style", ""))
            element.set("style", f"{style};{name}:{value}" if value else style)
    for element, effect in script_effects:
        if element.tag == "style" and effect.mechanism == "content":  # Its other rules still hide their text.
            rules = tinycss2.parse_stylesheet(element.text or "")
            sources = [rule.serialize() for rule in rules if rule.type != "error"]
            sheet = "".join(source for source in sources if not PAGE_HIDING_RULE.match(source))
            # The parser has decoded the escapes of control characters, which lxml refuses.
            element.text = re.sub(r"[\x01-\x08\x0b-\x1f]", lambda match: f"\\{ord(match[0]):x} ", sheet)


def _has_unknown_screen_styles(root: HtmlElement) -> bool:
    """Reports whether the page has a remote style sheet, unless it can have only sheets for fonts or for printing."""
    links = root.xpath("//link[@href][contains(translate(@rel, 'STYLEH', 'styleh'), 'stylesheet')]")
    # A handler of `load` can enable a sheet for the screen.
    sheets = [(link.get("href"), link.get("media") == "print" and "onload" not in link.attrib) for link in links]
    sheets += [(url, False) for source in root.xpath("//style/text()") for url in IMPORTED_URL.findall(source)]
    has_remote_sheet = any(is_remote(url) for url, _ in sheets)
    if root.xpath("//script | //link[@as = 'style']"):  # These can add or enable a sheet.
        return has_remote_sheet
    return has_remote_sheet and not all(is_for_print or FONT_SERVICE_URL.match(url) for url, is_for_print in sheets)


def list_script_effects(root: HtmlElement) -> ScriptEffects:
    """Returns what the inline scripts hide and show when the page loads, in order."""
    scanner = _ScriptScanner()
    for script in root.xpath("//script[not(@src or ancestor::template)]"):
        script_type = script.get("type", "").strip().lower()
        context = _Context(phase=MODULE_PHASE if script_type == "module" else CLASSIC_PHASE)
        if not SCRIPT_TYPE.fullmatch(script_type):
            context = context.add_guard(("type", script_type))
        if script.xpath("ancestor::noscript"):  # An unclosed element extends it here, but not where scripts run.
            context = context.add_guard(("noscript",))
        is_code = not script_type or LOADER_SCRIPT_TYPE.fullmatch(script_type)
        if is_code and (script_type == "module" or "nomodule" not in script.attrib):
            scanner.scan_script(script.text or "", context)
    scanner.scan_script(root.xpath("string(//body/@onload)"), _Context(phase=LOAD_PHASE))
    wrappers = list(cssselect2.ElementWrapper.from_html_root(root).iter_subtree()) if scanner.effects else []
    effects = sorted(scanner.effects, key=lambda effect: effect.context.phase)
    return [(element, effect) for effect in effects for element in _select_elements(wrappers, effect.selector)]


def _select_elements(wrappers: list[Any], selector: str) -> list[HtmlElement]:
    try:
        parts = cssselect2.compile_selector_list(selector.replace(UNKNOWN_INDEX_SUFFIX, "").removesuffix(FIRST_SUFFIX))
    except cssselect2.SelectorError:
        return []
    elements = [wrapper.etree_element for wrapper in wrappers if any(part.test(wrapper) for part in parts)]
    return elements[:1] if selector.endswith(FIRST_SUFFIX) else elements


def _is_hidden(effects: list[_Effect]) -> bool:
    """An element that one branch hides and another shows, such as the text in one language, counts as displayed."""
    has_showing_branch = any(effect.context.is_conditional and not effect.is_hiding for effect in effects)
    hiding_effects: list[_Effect] = []
    for effect in effects:
        if effect.context.is_conditional and has_showing_branch:
            continue
        if effect.is_hiding:
            hiding_effects.append(effect)
        else:  # It undoes a hiding only if no guard can skip it without skipping that hiding too.
            hiding_effects = [
                earlier
                for earlier in hiding_effects
                if earlier.mechanism != effect.mechanism or effect.context.guards - earlier.context.guards
            ]
    return bool(hiding_effects)


class _ScriptScanner:
    """Collects what the code that runs at the page's load hides and shows, in order."""

    def __init__(self) -> None:
        self.effects: list[_Effect] = []
        self._selectors: dict[str, str] = {}  # By variable.
        self._functions: dict[str, Any] = {}

    def scan_script(self, source: str, context: _Context) -> None:
        """Continues with the variables and functions of the earlier scripts."""
        tree = tree_sitter.Parser(JAVASCRIPT).parse(source.encode(errors="replace"))
        self._visit_node(tree.root_node, 0, context)

    def _visit_node(self, node: Any, depth: int, context: _Context) -> set[str]:
        """Returns the types of the jumps in `node` that can skip the statements after it."""
        if depth > MAXIMUM_DEPTH:
            return set()
        children, jump_types = node.named_children, JUMP_TYPES & {node.type}
        if node.type in LOOP_TYPES:
            context = context.add_guard(self._find_selector(node.child_by_field_name("right")))
        context = context._replace(is_conditional=True) if node.type in CONDITIONAL_TYPES else context
        self._functions |= {
            _get_text(child.child_by_field_name("name")): child
            for child in children
            if child.type == "function_declaration"
        }
        self._apply_assignment(node)
        for child in children:
            is_name = child.type == "identifier" and _get_text(child) in self._functions
            if child.type not in FUNCTION_TYPES and not is_name:
                if child_jump_types := self._visit_node(child, depth + 1, context):
                    jump_types, context = jump_types | child_jump_types, context.add_guard()
            elif (phase := _find_callback_phase(child)) or _is_called_at_once(child):
                function = self._functions.pop(_get_text(child)) if is_name else child
                parameter = function.child_by_field_name("parameter") or function.child_by_field_name("parameters")
                body_context = context._replace(phase=max(phase, context.phase))
                if node.type == "arguments":  # The callback of forEach gets each element.
                    collection = node.prev_named_sibling.child_by_field_name("object")
                    if _follows_call(child, LOOP_CALL):
                        body_context = body_context.add_guard(self._find_selector(collection))
                    self._assign_variable(parameter, collection)
                self._visit_node(function.child_by_field_name("body"), depth + 1, body_context)
        self._record_effect(node, context)  # The children have the earlier calls of a chain.
        return jump_types.difference(LOCAL_JUMP_TYPES.get(node.type, ()))

    def _apply_assignment(self, node: Any) -> None:
        if node.type == "variable_declarator":
            self._assign_variable(node.child_by_field_name("name"), node.child_by_field_name("value"))
        elif node.type in ("for_in_statement", "assignment_expression") and (left := node.child_by_field_name("left")):
            self._assign_variable(left, node.child_by_field_name("right"))

    def _record_effect(self, node: Any, context: _Context) -> None:
        if node.type not in ("assignment_expression", "call_expression") or not node.named_children:
            return
        target = node.named_children[0]
        while target.type == "member_expression":
            if selector := self._find_selector(target := target.child_by_field_name("object")):
                effect = _get_text(node, target.end_byte - node.start_byte).lstrip("?.")
                effect = effect.replace(f"parentNode.removeChild({_get_text(target)})", "remove()")
                if match := HIDING_EFFECT.match(effect):
                    self.effects.append(_Effect(selector, match["class"] or match.lastgroup, True, context))
                elif (match := SHOWING_EFFECT.match(effect)) and UNKNOWN_INDEX_SUFFIX not in selector:
                    context = context._replace(guards=context.guards - {selector})  # A loop reaches its own elements.
                    mechanism = match["class"] or match.lastgroup or ""
                    value = REVEALING_VALUES.get(mechanism, "") if match["value"] is None else match["value"]
                    self.effects.append(_Effect(selector, mechanism, False, context, value))

    def _assign_variable(self, variable: Any, value: Any) -> None:
        if variable and variable.type in ("identifier", "formal_parameters"):
            self._selectors[_get_text(variable).strip("()").partition(",")[0]] = self._find_selector(value)

    def _find_selector(self, node: Any) -> str:
        """Returns the CSS selector of the elements that the expression `node` denotes, or ""."""
        suffix = ""
        while node:
            function = node.child_by_field_name("function")
            method = function and function.child_by_field_name("property")
            if node.type == "subscript_expression":
                suffix = FIRST_SUFFIX if node.text.endswith(b"[0]") else UNKNOWN_INDEX_SUFFIX
            elif method and _get_text(method) in CHAINED_METHODS:
                suffix, node = CHAINED_METHODS[_get_text(method)] or suffix, function
            else:
                break
            node = node.child_by_field_name("object")
        selector = self._find_base_selector(node)
        return selector + suffix if selector and not selector.endswith(FIRST_SUFFIX) else selector

    def _find_base_selector(self, node: Any) -> str:
        if node and node.type == "identifier":  # Each ID is also a global variable.
            return self._selectors.get(name := _get_text(node), f'[id="{name}"]')
        if node and node.type == "member_expression":
            return PAGE_SELECTORS.get(_get_text(node), "")
        if not node or node.type != "call_expression" or not (arguments := node.child_by_field_name("arguments")):
            return ""
        name = _get_text(node.named_children[0]).removeprefix("document.")
        if name in SELECTOR_FORMATS and [child.type for child in arguments.named_children] == ["string"]:
            return SELECTOR_FORMATS[name].format(arguments.named_children[0].text[1:-1].decode())
        return ""


def _get_text(node: Any, start: int = 0, end: int | None = None) -> str:
    return re.sub(r"""[\s"'`]""", "", node.text[start:end][:MAXIMUM_STATEMENT_BYTES].decode(errors="replace"))


def _include_parentheses(node: Any) -> Any:
    while node.parent.type == "parenthesized_expression":
        node = node.parent
    return node


def _find_callback_phase(node: Any) -> int:
    return next((phase for phase, pattern in CALLBACK_CALLS.items() if _follows_call(node, pattern)), CLASSIC_PHASE)


def _is_called_at_once(node: Any) -> bool:
    return _include_parentheses(node).parent.type == "call_expression" or _follows_call(node, LOOP_CALL)


def _follows_call(node: Any, pattern: re.Pattern[str]) -> bool:
    node = _include_parentheses(node)
    if (owner := node.parent).type not in ("arguments", "assignment_expression"):
        return False
    owner = owner.parent if owner.type == "arguments" else owner
    end = node.start_byte - owner.start_byte
    return bool(pattern.search(_get_text(owner, max(0, end - MAXIMUM_STATEMENT_BYTES), end)))
