"""Removes the deleted and hidden content of an OpenDocument text, which LibreOffice would export as ordinary text."""

import functools

from lxml import etree

from sparsemerge.documents.package import Package, remove_elements

NAMESPACES = {name: f"urn:oasis:names:tc:opendocument:xmlns:{name}:1.0" for name in ("text", "style", "drawing")}
compile_xpath = functools.partial(etree.XPath, namespaces=NAMESPACES)
# The first holds all deleted content.
TRACKED_CHANGES = compile_xpath("//text:tracked-changes[*] | //text:change | //text:change-start | //text:change-end")
HIDDEN_ELEMENTS = compile_xpath(
    "//text:section[@text:display = 'none' or @text:is-hidden = 'true']"
    " | //text:hidden-text[not(@text:is-hidden = 'false')]"
    " | //text:hidden-paragraph[not(@text:is-hidden = 'false')]/ancestor::*[self::text:p or self::text:h][1]"
)
# LibreOffice evaluates these only when it lays out the pages.
CONDITIONAL_SECTIONS = compile_xpath("//text:section[@text:display = 'condition'][not(@text:is-hidden)]")
# The export ignores the character formatting of these fields, and whether the text of a shape is hidden.
UNFORMATTED_ELEMENTS = compile_xpath(
    "//text:placeholder | //text:drop-down | //text:text-input"
    " | //drawing:*[not(self::drawing:text-box)]/text:*[. != '']"
)
HIDING_PROPERTIES = compile_xpath(
    "//style:text-properties[@text:display = 'none' or @style:text-line-through-style != 'none']"
)


def remove_undisplayed_content(content: bytes, original: bytes | None = None) -> tuple[bytes, int, bool]:
    """Returns the new file, the number of hidden characters, and whether others may remain.

    `original` is the file that was converted to `content`. It is returned if there is nothing to remove.
    """
    root = (package := Package(content)).parse_part("content.xml")
    remove_elements(root, changes := TRACKED_CHANGES(root))
    hidden_count = sum(len(text) for element in HIDDEN_ELEMENTS(root) for text in element.itertext())
    remove_elements(root, hidden_elements := HIDDEN_ELEMENTS(root))
    is_hiding = any(part is not None and HIDING_PROPERTIES(part) for part in (root, package.parse_part("styles.xml")))
    is_doubtful = bool(CONDITIONAL_SECTIONS(root) or (is_hiding and UNFORMATTED_ELEMENTS(root)))
    if changes or hidden_elements:
        return package.replace_parts({"content.xml": etree.tostring(root)}), hidden_count, is_doubtful
    return original or content, 0, is_doubtful
