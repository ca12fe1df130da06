"""Prepares a file for anydoc, which would return and number text that a word processor does not display."""

import io
import re
import zipfile
from collections.abc import Iterator

from lxml import etree

from sparsemerge.documents.extraction import is_illegible
from sparsemerge.documents.list_counters import correct_list_counters, get_attribute

MAXIMUM_EXPANDED_BYTES = 512 << 20
REMOVED_TAG = "removed"
CONTENT_PART = re.compile(r"(?!customXml/|docProps/).*\.xml", re.IGNORECASE)
MAXIMUM_STYLE_DEPTH = 12
WORD_STYLE_REFERENCE = etree.XPath("*/*[local-name() = 'rStyle' or local-name() = 'pStyle']")
ILLEGIBLE_WORD_PROPERTIES = etree.XPath(
    "//@*[. = 'FFFFFF' or . = 'ffffff' or . = 'black' or (. = '000000' and local-name() = 'fill')"
    " or (. <= 4 and local-name(..) = 'sz')]/.."
)
RTF_COLOR = re.compile(rb"\\red(\d+)\s*\\green(\d+)\s*\\blue(\d+)")
RTF_TOKEN = re.compile(
    rb"\\(cf|highlight|chcbpat|cbpat|fs|intbl|pard|v|deleted|mvf|strike|striked|plain|s|footnote|bin)"
    rb"(?![a-zA-Z])(\d*) ?"
    rb"|\\[\\{}]|[{}]"
)
RTF_HIDING_WORDS = (b"v", b"deleted", b"mvf", b"strike", b"striked", b"footnote")
# The names are those of [MS-DOC].
BINARY_HIDING_PROPERTY = re.compile(
    rb"\x3c\x08[\x01\x81]"  # sprmCFVanish
    rb"|\x00\x08[\x01\x81].{0,250}\x63\x48"  # sprmCFRMarkDel followed by its author, sprmCIbstRMarkDel
    rb"|\x70\x68\xff\xff\xff\x00|\x42\x2a\x08"  # sprmCCv or sprmCIco with the value white
    rb"|\x0c\x2a\x01",  # sprmCHighlight with the value black
    re.DOTALL,
)

# Maps a style's name to its parent's name and to whether it hides text (None: as the parent does).
Styles = dict[str | None, tuple[str | None, bool | None]]


def remove_hidden_elements(content: bytes) -> tuple[bytes, int]:
    """Returns a Word or OpenDocument package without hidden text, and the number of characters removed."""
    with zipfile.ZipFile(io.BytesIO(content)) as archive:
        if sum(entry.file_size for entry in archive.infolist()) > MAXIMUM_EXPANDED_BYTES:
            raise ValueError(f"it expands to more than {MAXIMUM_EXPANDED_BYTES >> 20} MiB")
        parts = {name: archive.read(name) for name in archive.namelist() if CONTENT_PART.fullmatch(name)}
        parser = etree.XMLParser(resolve_entities=False)
        try:
            roots = {name: etree.fromstring(part.lstrip(), parser) for name, part in parts.items() if part.strip()}
        except etree.XMLSyntaxError as error:
            raise ValueError(f"it has a password or is damaged: {error}") from error
        find_hidden = _find_hidden_open_document_elements if "content.xml" in roots else _find_hidden_word_elements
        character_count = 0
        for element in list(find_hidden(list(roots.values()))):
            character_count += sum(map(len, element.itertext()))
            element.clear(keep_tail=True)
            element.tag = REMOVED_TAG
        correct_list_counters(list(roots.values()))
        for element in [item for root in roots.values() for item in root.iter("{*}noBreakHyphen", "{*}altChunk")]:
            if element.tag.endswith("altChunk"):  # anydoc omits both elements.
                raise ValueError("it embeds another document; open it in Word and save it again")
            element.tag, element.text = element.tag.replace("noBreakHyphen", "t"), "-"
        output = io.BytesIO()
        with zipfile.ZipFile(output, "w") as result:
            for name in dict.fromkeys(archive.namelist()):
                if name in roots:
                    etree.strip_elements(roots[name], REMOVED_TAG, with_tail=False)
                result.writestr(name, etree.tostring(roots[name]) if name in roots else archive.read(name))
    return output.getvalue(), character_count


def _is_style_hidden(styles: Styles, name: str | None) -> bool:
    for _ in styles:  # Bounds a cycle of parents.
        name, is_hidden = styles.get(name, (None, False))
        if is_hidden is not None:
            return is_hidden
    return False


def _get_word_flag(element: etree._Element, path: str) -> bool | None:
    value = get_attribute(element.find(path), "val", default="1")
    return None if value is None else value not in ("0", "false", "off")


def _find_illegible_word_text(roots: list[etree._Element]) -> Iterator[etree._Element]:
    styles = {get_attribute(style, "styleId"): style for root in roots for style in root.iterfind("{*}style")}

    def get_value(elements: list[etree._Element], path: str, name: str) -> str | None:
        """Returns the first value that one of `elements` or its style sets."""
        for element in elements:
            source, style_id = element, get_attribute(next(iter(WORD_STYLE_REFERENCE(element)), None), "val")
            for _ in range(MAXIMUM_STYLE_DEPTH):
                if (value := get_attribute(source.find(path), name)) not in (None, "auto"):
                    return value
                if (source := styles.get(style_id)) is None:
                    break
                style_id = get_attribute(source.find("{*}basedOn"), "val")
        return None

    # Resolving every run is slow, so only those below a suspect value, or below a reference to a style with one, are.
    owners = {owner for root in roots for item in ILLEGIBLE_WORD_PROPERTIES(root) for owner in item.xpath("../..")}
    used_ids = {style_id for style_id, style in styles.items() if style in owners}
    for _ in range(MAXIMUM_STYLE_DEPTH if used_ids else 0):
        used_ids |= {key for key, style in styles.items() if get_attribute(style.find("{*}basedOn"), "val") in used_ids}
    for reference in (item for root in roots for item in root.iter("{*}rStyle", "{*}pStyle") if used_ids):
        if get_attribute(reference, "val") in used_ids:
            owners.add(reference.getparent().getparent())
    for run in {run for owner in owners for run in owner.iter("{*}r")}:
        chain = [run, *run.iterancestors("{*}p", "{*}tc", "{*}txbxContent")]
        color, highlight, size = (
            get_value(chain[:2], f"{{*}}rPr/{{*}}{tag}", "val") for tag in ("color", "highlight", "sz")
        )
        # On dark shading, unlike under a highlight, Word displays the automatic color as white.
        background = highlight or (color and get_value(chain, "*/{*}shd", "fill"))
        if is_illegible(color, background, int(size) / 2 if size and size.isdecimal() else None, len(chain) > 2):
            yield from run.iterchildren("{*}t")


def _find_hidden_word_elements(roots: list[etree._Element]) -> Iterator[etree._Element]:
    styles: Styles = {
        get_attribute(style, "styleId"): (
            get_attribute(style.find("{*}basedOn"), "val"),
            _get_word_flag(style, "{*}rPr/{*}vanish"),
        )
        for root in roots
        for style in root.iterfind("{*}style")
    }

    def has_hidden_style(element: etree._Element, path: str) -> bool:
        return _is_style_hidden(styles, get_attribute(element.find(path), "val"))

    def is_hidden(element: etree._Element, is_inherited: bool) -> bool:
        flag = _get_word_flag(element, "{*}rPr/{*}vanish")
        return flag if flag is not None else is_inherited or has_hidden_style(element, "{*}rPr/{*}rStyle")

    # Only a style can hide a paragraph that has none of these elements.
    tags = ["{*}vanish", "{*}del", "{*}moveFrom", "{*}sectPr"]
    tags += ["{*}r", "{*}pPr"] if any(is_hidden for _, is_hidden in styles.values()) else []
    elements = (element for root in roots for element in root.iter(tags))
    for root in roots:
        yield from (row for row in root.iter("{*}tr") if row.find("{*}trPr/{*}del") is not None)
    yield from _find_illegible_word_text(roots)
    for paragraph in dict.fromkeys(item for element in elements for item in element.iterancestors("{*}p")):
        is_inherited = has_hidden_style(paragraph, "{*}pPr/{*}pStyle") or any(
            has_hidden_style(table, "{*}tblPr/{*}tblStyle") for table in paragraph.iterancestors("{*}tbl")
        )
        has_content = False
        for run in paragraph.iter("{*}r"):
            if is_hidden(run, is_inherited):
                yield from (child for child in run.iterchildren("{*}*") if not child.tag.endswith("fldChar"))
            elif next(run.iterancestors("{*}del", "{*}moveFrom"), None) is None:
                has_content |= len(run) > len(run.findall("{*}rPr"))
        # A section break, and a paragraph that is hidden or deleted with its mark, take no automatic number.
        for mark in () if has_content else paragraph.iterfind("{*}pPr"):
            is_deleted = _get_word_flag(mark, "{*}rPr/{*}del") or _get_word_flag(mark, "{*}rPr/{*}moveFrom")
            if is_deleted or is_hidden(mark, is_inherited) or mark.find("{*}sectPr") is not None:
                yield paragraph


def _find_hidden_open_document_elements(roots: list[etree._Element]) -> Iterator[etree._Element]:
    styles: Styles = {}
    text_properties = {}
    paragraph_backgrounds: dict[str | None, str | None] = {}
    for style in (style for root in roots for style in root.iter("{*}style")):
        properties = text_properties[get_attribute(style, "name")] = style.find("{*}text-properties")
        paragraph_backgrounds[get_attribute(style, "name")] = get_attribute(
            style.find("{*}paragraph-properties"), "background-color"
        )
        display = get_attribute(properties, "display")
        is_hidden = None if display is None else display != "true"
        styles[get_attribute(style, "name")] = (get_attribute(style, "parent-style-name"), is_hidden)
    for name in list(styles) * MAXIMUM_STYLE_DEPTH:
        paragraph_backgrounds[name] = paragraph_backgrounds[name] or paragraph_backgrounds.get(styles[name][0])
    for root in roots:
        yield from root.iter("{*}annotation", "{*}hidden-text")
        for field in root.iter("{*}hidden-paragraph"):
            if get_attribute(field, "is-hidden") != "false":
                yield from field.iterancestors("{*}p", "{*}h")
        for element in root.iter("{*}p", "{*}h", "{*}span", "{*}section"):
            is_displayed = get_attribute(element, "display", default="true") == "true"
            name = get_attribute(element, "style-name")
            if not is_displayed or _is_style_hidden(styles, name):
                yield element
            elif (properties := text_properties.get(name)) is not None and element.find("{*}span") is None:
                color, background, size = (
                    get_attribute(properties, key) for key in ("color", "background-color", "font-size")
                )
                paragraphs = [element, *element.iterancestors("{*}p", "{*}h")]
                shadings = [paragraph_backgrounds.get(get_attribute(item, "style-name")) for item in paragraphs]
                background = background or next(filter(None, shadings), None)
                is_in_table = bool(list(element.iterancestors("{*}table-cell", "{*}frame")))
                if is_illegible(
                    color, background, float(size[:-2]) if size and size.endswith("pt") else None, is_in_table
                ):
                    yield element


def may_have_hidden_binary_text(content: bytes) -> bool:
    """Reports whether a binary Word file has the bytes of a property that hides text. An image can have them too."""
    return BINARY_HIDING_PROPERTY.search(content) is not None


def strike_hidden_rtf_text(content: bytes) -> bytes:
    """Returns RTF in which hidden and illegible text and tracked deletions are struck through."""
    colors = {
        index: bytes(map(int, color.groups())).hex()
        for index, entry in enumerate(content.partition(rb"\colortbl")[2].partition(b"}")[0].split(b";"))
        if (color := RTF_COLOR.search(entry))
    }

    def is_hidden(state: dict[bytes, int]) -> bool:
        color, highlight, *shadings = (
            colors.get(state.get(word) or -1) for word in (b"cf", b"highlight", b"chcbpat", b"cbpat")
        )
        background = highlight or (color and next(filter(None, shadings), None))
        size_points = state.get(b"fs", 24) / 2
        return any(map(state.get, RTF_HIDING_WORDS)) or is_illegible(color, background, size_points, b"intbl" in state)

    output, offset = bytearray(), 0
    groups: list[dict[bytes, int]] = [{}]  # The parameters of the control words in each open group.
    while match := RTF_TOKEN.search(content, offset):
        word, parameter = match.groups()
        end = match.end() + (int(parameter or 0) if word == b"bin" else 0)
        output += content[offset:end]
        offset = end
        if match[0] == b"{":
            groups.append(dict(groups[-1]))
        elif match[0] == b"}" and len(groups) > 1:
            groups.pop()
        elif word and word != b"bin":
            was_hidden = is_hidden(groups[-1])
            if word == b"plain":
                groups[-1] = {
                    key: value for key, value in groups[-1].items() if key in (b"footnote", b"intbl", b"cbpat")
                }
            elif word == b"pard":
                groups[-1] = {key: value for key, value in groups[-1].items() if key not in (b"intbl", b"cbpat")}
            else:  # A footnote stays hidden if its reference is.
                groups[-1][word] = was_hidden if word == b"footnote" else int(parameter or 1)
            if is_hidden(groups[-1]):
                output += rb"\strike "
            elif was_hidden:
                output += rb"\strike0 "
    return bytes(output) + content[offset:]
