"""Removes the deleted and hidden content of an OpenDocument text, which LibreOffice would export as ordinary text."""

import copy
import functools

from lxml import etree

from sparsemerge.documents.package import Package, remove_elements
from sparsemerge.documents.pdf import read_characters
from sparsemerge.documents.renderers import convert_with_libreoffice

NAMESPACES = {name: f"urn:oasis:names:tc:opendocument:xmlns:{name}:1.0" for name in ("text", "style", "drawing")}
TEXT, STYLE = (f"{{{NAMESPACES[name]}}}" for name in ("text", "style"))
MAXIMUM_STYLE_DEPTH = 32
compile_xpath = functools.partial(etree.XPath, namespaces=NAMESPACES)
# The first holds all deleted content.
TRACKED_CHANGES = compile_xpath("//text:tracked-changes[*] | //text:change | //text:change-start | //text:change-end")
HIDDEN_ELEMENTS = compile_xpath(
    "//text:section[@text:display = 'none' or @text:is-hidden = 'true']"
    " | //text:hidden-text[not(@text:is-hidden = 'false')]"
    " | //text:hidden-paragraph[not(@text:is-hidden = 'false')]/ancestor::*[self::text:p or self::text:h][1]"
)
CONDITIONAL_SECTIONS = compile_xpath("//text:section[@text:display = 'condition'][not(@text:is-hidden)]")
# The export ignores the character formatting of these fields, and whether the text of a shape is hidden.
FIELDS = compile_xpath("//text:placeholder | //text:drop-down | //text:text-input")
SHAPE_CONTENT = compile_xpath("//drawing:*[not(self::drawing:text-box)]/text:*/descendant-or-self::*")


def remove_undisplayed_content(content: bytes, original: bytes | None = None) -> tuple[bytes, int]:
    """Returns the new file and the number of hidden characters.

    `original` is the file that was converted to `content`. It is returned if there is nothing to remove.
    """
    root = (package := Package(content)).parse_part("content.xml")
    styles = {
        (style.get(f"{STYLE}family"), style.get(f"{STYLE}name")): style
        for part in (package.parse_part("styles.xml"), root)
        for style in (() if part is None else part.iter(f"{STYLE}style"))
    }

    def get_text_property(element: etree._Element, attribute: str) -> str | None:
        for owner in (element, *element.iterancestors()):
            family = "text" if owner.tag == f"{TEXT}span" else "paragraph"
            name = owner.get(f"{TEXT}style-name")
            for _ in range(MAXIMUM_STYLE_DEPTH):
                if (style := styles.get((family, name))) is None:
                    break
                if (properties := style.find(f"{STYLE}text-properties[@{attribute}]")) is not None:
                    return properties.get(attribute)
                name = style.get(f"{STYLE}parent-style-name")
            if owner.tag in (f"{TEXT}p", f"{TEXT}h"):
                break
        return None

    def is_hidden(element: etree._Element) -> bool:
        return get_text_property(element, f"{TEXT}display") == "none"

    def is_struck(element: etree._Element) -> bool:
        style, kind = (get_text_property(element, f"{STYLE}text-line-through-{name}") for name in ("style", "type"))
        return style not in (None, "none") and kind != "none"

    remove_elements(root, changes := TRACKED_CHANGES(root))
    fields = [field for field in FIELDS(root) if is_hidden(field) or is_struck(field)]
    hidden_elements = [*HIDDEN_ELEMENTS(root), *fields, *_find_hidden_sections(package, root)]
    hidden_count = sum(len(text) for element in hidden_elements for text in element.itertext())
    remove_elements(root, hidden_elements)
    for element in filter(is_hidden, SHAPE_CONTENT(root)):
        hidden_count += sum(map(len, element.xpath("text()")))
        element.text = None
        for child in element:
            child.tail = None
    if not (changes or hidden_elements or hidden_count):
        return original or content, 0
    return package.replace_parts({"content.xml": etree.tostring(root)}), hidden_count


def _find_hidden_sections(package: Package, root: etree._Element) -> list[etree._Element]:
    """Returns the sections that a condition hides. LibreOffice evaluates it only when it lays out the pages."""
    if not (sections := CONDITIONAL_SECTIONS(root)):
        return []
    for index, section in enumerate(CONDITIONAL_SECTIONS(marked_root := copy.deepcopy(root))):
        etree.SubElement(section, f"{TEXT}p").text = f"Q{index}Q"
    content = package.replace_parts({"content.xml": etree.tostring(marked_root)})
    text = "".join(page for page, _ in read_characters(convert_with_libreoffice(content, "pdf", "lay it out")))
    return [section for index, section in enumerate(sections) if f"Q{index}Q" not in text]
