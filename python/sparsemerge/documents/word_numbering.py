"""Counts the automatic numbers of a .docx file as Word does."""

import collections
import functools
import io
import re
import zipfile

from lxml import etree

from sparsemerge.documents.extraction import format_list_number
from sparsemerge.documents.package import WORD_NAMESPACE, W, get_value
from sparsemerge.documents.renderers import convert_with_libreoffice

LEVEL_COUNT = 9
PLACEHOLDER = re.compile("%([1-9])")
LIST_FIELD = re.compile(r'\s*LISTNUM\s*"?([^"\\]*)', re.IGNORECASE)
FIELD_SWITCH = re.compile(r"\\([ls])\s*(\d+)")
# LibreOffice spells out this many consecutive numbers in one run.
NUMBER_BATCH_SIZE = 200


class Numbering:
    """The counters of one document. Lists (w:num) that have the same definition (w:abstractNum) share theirs."""

    def __init__(self, root: etree._Element) -> None:
        definitions = {item.get(f"{W}abstractNumId"): item for item in root.iter(f"{W}abstractNum")}
        styles = {name: item for item in definitions.values() if (name := get_value(item, "w:styleLink"))}
        counters = collections.defaultdict[etree._Element, dict[int, int]](dict)
        self._counters: dict[str, dict[int, int]] = {}
        self._levels: dict[str, dict[int, etree._Element]] = {}
        self._start_overrides: dict[tuple[str, int], int] = {}
        self._used_lists: set[str] = set()
        # For LISTNUM fields. The name "" selects the list that was used last.
        self._named_lists: dict[str, str] = {}
        self._field_depth = 0
        for item in root.iter(f"{W}num"):
            list_id, definition = item.get(f"{W}numId"), definitions.get(get_value(item, "w:abstractNumId"), item)
            self._counters[list_id] = counters[definition]
            self._named_lists.setdefault(get_value(definition, "w:name"), list_id)
            definition = styles.get(get_value(definition, "w:numStyleLink"), definition)
            levels = (*definition.iter(f"{W}lvl"), *item.iter(f"{W}lvl"))
            self._levels[list_id] = {int(level.get(f"{W}ilvl", 0)): level for level in levels}
            for override in item.iter(f"{W}lvlOverride"):
                if start := get_value(override, "w:startOverride"):
                    self._start_overrides[list_id, int(override.get(f"{W}ilvl", 0))] = int(start)

    def count_paragraph(self, properties: dict[str, str]) -> str:
        """Advances the counters for a paragraph with the resolved `properties`, and returns its label or ""."""
        list_id = properties.get("numId", "0")
        levels = self._levels.get(list_id, {}) if list_id != "0" else {}
        linked = (index for index, item in levels.items() if get_value(item, "w:pStyle") == properties.get("pStyle"))
        if (depth := int(properties.get("ilvl") or next(linked, 0))) not in levels:
            return ""
        self._named_lists[""], self._field_depth = list_id, depth + 1
        return self._count_item(list_id, depth, properties)

    def count_field(self, instruction: str, properties: dict[str, str]) -> str:
        """Returns the number of a LISTNUM field, whose result Word does not store, and "" for other fields."""
        if not (match := LIST_FIELD.match(instruction)):
            return ""
        list_id, switches = self._named_lists.get(match[1].strip(), ""), dict(FIELD_SWITCH.findall(instruction))
        if (depth := int(switches.get("l", self._field_depth + 1)) - 1) not in self._levels.get(list_id, {}):
            return ""
        if "s" in switches:
            self._counters[list_id][depth] = int(switches["s"]) - 1
        return self._count_item(list_id, depth, properties)

    def _count_item(self, list_id: str, depth: int, properties: dict[str, str]) -> str:
        counters, levels, level = self._counters[list_id], self._levels[list_id], self._levels[list_id][depth]

        def take_start(index: int) -> int:
            """Each w:startOverride applies once."""
            return self._start_overrides.pop((list_id, index), int(get_value(levels.get(index, level), "w:start", "0")))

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
            return _format_number(counters.get(index, 0), number_format, properties.get("lang", "en-US"))

        if get_value(level, "w:numFmt") == "bullet":
            return "-"
        return PLACEHOLDER.sub(format_counter, get_value(level, "w:lvlText")).strip()


def _format_number(number: int, number_format: str, language: str) -> str:
    match number_format:
        case "none" | "bullet":
            return ""
        case "decimalZero":
            return f"{number:02}"
        case "decimal" | "lowerLetter" | "upperLetter" | "lowerRoman" | "upperRoman":
            return format_list_number(number_format.lower(), number)
    batch_index, offset = divmod(number, NUMBER_BATCH_SIZE)
    return _render_numbers(number_format, language, batch_index * NUMBER_BATCH_SIZE)[offset]


@functools.lru_cache(maxsize=256)
def _render_numbers(number_format: str, language: str, start: int) -> list[str]:
    """Returns NUMBER_BATCH_SIZE numbers in one of Word's 60 other formats, such as Chinese numerals or "Tercero"."""
    schema = "http://schemas.openxmlformats.org"
    paragraph = (
        f'<w:p><w:pPr><w:numPr><w:ilvl w:val="0"/><w:numId w:val="1"/></w:numPr><w:rPr><w:lang w:val="{language}"/>'
        f'</w:rPr></w:pPr><w:r><w:rPr><w:lang w:val="{language}"/></w:rPr><w:t>|</w:t></w:r></w:p>'
    )
    numbering = (
        f'<w:abstractNum w:abstractNumId="0"><w:lvl w:ilvl="0"><w:start w:val="{start}"/>'
        f'<w:numFmt w:val="{number_format}"/><w:lvlText w:val="%1"/></w:lvl></w:abstractNum>'
        '<w:num w:numId="1"><w:abstractNumId w:val="0"/></w:num>'
    )
    with zipfile.ZipFile(output := io.BytesIO(), "w") as archive:
        archive.writestr(
            "[Content_Types].xml",
            f'<Types xmlns="{schema}/package/2006/content-types"><Override PartName="/word/document.xml" ContentType='
            '"application/vnd.openxmlformats-officedocument.wordprocessingml.document.main+xml"/></Types>',
        )
        for source, kind, name, children in [
            ("_rels/", "officeDocument", "document", f"<w:body>{paragraph * NUMBER_BATCH_SIZE}</w:body>"),
            ("word/_rels/document.xml", "numbering", "numbering", numbering),
        ]:
            archive.writestr(f"word/{name}.xml", f'<w:{name} xmlns:w="{WORD_NAMESPACE}">{children}</w:{name}>')
            archive.writestr(
                f"{source}.rels",
                f'<Relationships xmlns="{schema}/package/2006/relationships"><Relationship Id="rId1" '
                f'Type="{schema}/officeDocument/2006/relationships/{kind}" Target="/word/{name}.xml"/></Relationships>',
            )
    text = convert_with_libreoffice(output.getvalue(), "txt:Text (encoded):UTF8", f"write {number_format} numbers")
    return [label.strip() for label in text.decode("utf-8-sig").split("|")]
