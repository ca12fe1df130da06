"""Counts the automatic numbers of a .docx file as Word does."""

import collections
import re

from lxml import etree

from sparsemerge.documents.extraction import format_list_number
from sparsemerge.documents.package import WORD_NAMESPACE, Package, W, get_value
from sparsemerge.documents.renderers import convert_with_libreoffice

LEVEL_COUNT = 9
PLACEHOLDER = re.compile("%([1-9])")
LIST_FIELD = re.compile(r'\s*LISTNUM\s*"?([^"\\]*)', re.IGNORECASE)
FIELD_SWITCH = re.compile(r"\\([ls])\s*(\d+)")
NUMBER_FIELD = re.compile(r'(?i)[\s_]*(?:AUTONUM|SEQ AutoNr)(LGL|OUT|)(?=.*\*\s*(roman|alpha)|)(?=.*\\s\s*"?(.)|)')
# The label of AUTONUMOUT at each level, with the name of a format for the number.
OUTLINE_LABELS = ["upperroman.", "upperalpha.", "decimal.", "alpha)", "(decimal)", *["(alpha)", "(roman)"] * 3]
# The lists of LISTNUM fields that a document does not define. A field with another undefined name uses the first.
BUILT_IN_LISTS = {
    "numberdefault": [label.format(name) for label in ("{})", "({})", "{}.") for name in ("decimal", "alpha", "roman")],
    "outlinedefault": OUTLINE_LABELS,
    "legaldefault": ["decimal."] * LEVEL_COUNT,
}
# LibreOffice spells out this many consecutive numbers in one run.
NUMBER_BATCH_SIZE = 200
_rendered_batches: dict[tuple[str, str, int], list[str]] = {}


class Numbering:
    """The counters of one document. Lists (w:num) that have the same definition (w:abstractNum) share theirs."""

    def __init__(self, package: Package, document_name: str) -> None:
        parts = package.parse_related_parts(document_name, "numbering")
        part_name, root = next(iter(parts.items()), ("", etree.Element("numbering")))
        self._package, self._part_names = package, {"document": document_name, "numbering": part_name}
        definitions = {item.get(f"{W}abstractNumId"): item for item in root.iter(f"{W}abstractNum")}
        styles = {name: item for item in definitions.values() if (name := get_value(item, "w:styleLink"))}
        counters = collections.defaultdict[etree._Element, dict[int, int]](dict)
        self._counters: dict[str, dict[int, int]] = {}
        self._levels: dict[str, dict[int, etree._Element]] = {}
        self._start_overrides: dict[tuple[str, int], int] = {}
        self._restart_values: dict[tuple[str, int], int] = {}
        self._used_lists: set[str] = set()
        # For LISTNUM fields. The name "" selects the list that was used last.
        self._named_lists: dict[str, str] = {}
        self._field_depth = 0
        self._built_in_counters = collections.defaultdict[str, list[int]](list)
        # For AUTONUM fields, by outline level. Body text has the level LEVEL_COUNT.
        self._field_counters: dict[int, int] = {}
        for item in root.iter(f"{W}num"):
            list_id, definition = item.get(f"{W}numId"), definitions.get(get_value(item, "w:abstractNumId"), item)
            self._counters[list_id] = counters[definition]
            self._named_lists.setdefault(get_value(definition, "w:name").lower(), list_id)
            definition = styles.get(get_value(definition, "w:numStyleLink"), definition)
            levels = (*definition.iter(f"{W}lvl"), *item.iter(f"{W}lvl"))
            self._levels[list_id] = {int(level.get(f"{W}ilvl", 0)): level for level in levels}
            for level in levels:  # The w:start of an override with w:startOverride only repeats that.
                if not get_value(level, "../w:startOverride"):
                    self._restart_values[list_id, int(level.get(f"{W}ilvl", 0))] = int(get_value(level, "w:start", "0"))
            for override in item.iter(f"{W}lvlOverride"):
                if start := get_value(override, "w:startOverride"):
                    self._start_overrides[list_id, int(override.get(f"{W}ilvl", 0))] = int(start)

    def count_paragraph(self, properties: dict[str, str]) -> tuple[str, etree._Element | None]:
        """Advances the counters for a paragraph with the resolved `properties`. Returns any label and its w:lvl."""
        list_id = properties.get("numId", "0")
        levels = self._levels.get(list_id, {}) if list_id != "0" else {}
        linked = (index for index, item in levels.items() if get_value(item, "w:pStyle") == properties.get("pStyle"))
        if (depth := int(properties.get("ilvl") or next(linked, 0))) not in levels:
            return "", None
        self._named_lists[""], self._field_depth = list_id, depth + 1
        return self._count_item(list_id, depth, properties), levels[depth]

    def count_field(self, instruction: str, properties: dict[str, str]) -> str:
        """Returns the number of a LISTNUM or AUTONUM field, whose result Word does not store, and "" for others."""
        if match := NUMBER_FIELD.match(instruction):
            return self._count_automatic_field(match, min(int(properties.get("outlineLvl", LEVEL_COUNT)), LEVEL_COUNT))
        if not (match := LIST_FIELD.match(instruction)):
            return ""
        name = match[1].strip().lower()
        list_id, switches = self._named_lists.get(name, ""), dict(FIELD_SWITCH.findall(instruction))
        depth = int(switches.get("l", self._field_depth + 1 if list_id else 1)) - 1
        if not list_id and depth in range(LEVEL_COUNT):
            return self._count_built_in_item(name, depth, switches.get("s"))
        if depth not in self._levels.get(list_id, {}):
            return ""
        if "s" in switches:
            self._counters[list_id][depth] = int(switches["s"]) - 1
        return self._count_item(list_id, depth, properties)

    def _count_built_in_item(self, name: str, depth: int, start: str | None) -> str:
        counters = self._built_in_counters[name]
        counters[:] = [*counters, *[1] * (depth - len(counters)), 0][: depth + 1]
        counters[depth] = int(start) if start else counters[depth] + 1
        label = BUILT_IN_LISTS.get(name, BUILT_IN_LISTS["numberdefault"])[depth]
        prefix = "".join(f"{number}." for number in counters[:depth]) if name == "legaldefault" else ""
        return prefix + re.sub(r"\w+", lambda match: format_list_number(match[0], counters[depth]), label)

    def _count_automatic_field(self, match: re.Match[str], depth: int) -> str:
        counters = self._field_counters = {key: count for key, count in self._field_counters.items() if key <= depth}
        number = counters[depth] = counters.get(depth, 0) + 1
        kind, number_format, separator = match.groups("")
        if kind.upper() == "OUT" and depth < LEVEL_COUNT:
            return re.sub(r"\w+", lambda name: format_list_number(name[0], number), OUTLINE_LABELS[depth])
        numbers = counters.values() if kind.upper() == "LGL" else [number]
        label = ".".join(format_list_number(number_format.lower(), number) for number in numbers)
        return (label.upper() if number_format.isupper() else label) + (separator or "." * ("\\e" not in match.string))

    def _count_item(self, list_id: str, depth: int, properties: dict[str, str]) -> str:
        counters, levels, level = self._counters[list_id], self._levels[list_id], self._levels[list_id][depth]

        def take_start(index: int) -> int:
            """Each w:startOverride applies once."""
            start = int(get_value(levels.get(index, level), "w:start", "0"))
            return self._start_overrides.pop((list_id, index), self._restart_values.get((list_id, index), start))

        counters[depth] = counters[depth] + 1 if depth in counters else take_start(depth)
        if list_id not in self._used_lists:  # A w:startOverride restarts only the level of the list's first paragraph.
            self._used_lists.add(list_id)
            counters[depth] = self._start_overrides.pop((list_id, depth), counters[depth])
        for index in range(LEVEL_COUNT):
            if index <= depth:
                counters.setdefault(index, take_start(index))
            elif index in counters and depth < int(get_value(levels.get(index, level), "w:lvlRestart") or index):
                del counters[index]

        def format_counter(match: re.Match[str]) -> str:
            index = int(match[1]) - 1
            number_format = get_value(levels.get(index, level), ".//w:numFmt", "decimal")
            if level.find(f"{W}isLgl") is not None and number_format != "decimalZero":
                number_format = "decimal"
            return self._format_number(counters.get(index, 0), number_format, properties.get("lang", "en-US"))

        if get_value(level, "w:numFmt") == "bullet":
            return "-"
        return PLACEHOLDER.sub(format_counter, get_value(level, "w:lvlText")).strip()

    def _format_number(self, number: int, number_format: str, language: str) -> str:
        if number_format in ("none", "bullet"):
            return ""
        if number_format == "decimalZero":
            return f"{number:02}"
        if number_format in ("decimal", "lowerLetter", "upperLetter", "lowerRoman", "upperRoman"):
            return format_list_number(number_format.lower(), number)
        if (key := (number_format, language, number - number % NUMBER_BATCH_SIZE)) not in _rendered_batches:
            _rendered_batches[key] = self._render_numbers(*key)
        return _rendered_batches[key][number % NUMBER_BATCH_SIZE]

    def _render_numbers(self, number_format: str, language: str, start: int) -> list[str]:
        """Returns NUMBER_BATCH_SIZE numbers in one of Word's 60 other formats, such as Chinese or "Tercero"."""
        style = f'<rPr><lang w:val="{language}"/></rPr>'
        paragraph = f'<p><pPr><numPr><ilvl w:val="0"/><numId w:val="1"/></numPr>{style}</pPr><r>{style}<t>|</t></r></p>'
        children = {
            "document": f"<body>{paragraph * NUMBER_BATCH_SIZE}</body>",
            "numbering": f'<abstractNum w:abstractNumId="0"><lvl w:ilvl="0"><start w:val="{start}"/>'
            f'<numFmt w:val="{number_format}"/><lvlText w:val="%1"/></lvl></abstractNum>'
            '<num w:numId="1"><abstractNumId w:val="0"/></num>',
        }
        root = f'<{{0}} xmlns="{WORD_NAMESPACE}" xmlns:w="{WORD_NAMESPACE}">{{1}}</{{0}}>'
        parts = {name: root.format(tag, children[tag]).encode() for tag, name in self._part_names.items()}
        content = self._package.replace_parts(parts)
        text = convert_with_libreoffice(content, "txt:Text (encoded):UTF8", f"write {number_format} numbers")
        return [label.strip() for label in text.decode("utf-8-sig").split("|")]
