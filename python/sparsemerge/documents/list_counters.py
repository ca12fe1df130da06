"""Rewrites the XML parts of a document so that anydoc counts automatic numbers as a word processor does."""

from lxml import etree

from sparsemerge.documents.extraction import get_attribute


def share_word_counters(roots: list[etree._Element]) -> None:
    """Word continues the count across lists that have one definition and no override. anydoc counts each by itself."""
    lists = {
        get_attribute(item, "numId"): (get_attribute(item.find("{*}abstractNumId"), "val"), len(item) > 1)
        for root in roots
        for item in root.iterfind("{*}num")
    }
    current_lists: dict[str | None, str] = {}
    for root in sorted(roots, key=lambda root: root.find("{*}style") is None):
        for reference in root.iter("{*}numId"):
            for key, list_id in reference.items():
                definition, has_override = lists.get(list_id, (None, True))
                if has_override or definition not in current_lists:
                    current_lists[definition] = list_id
                reference.set(key, current_lists[definition])


def _set_attribute(element: etree._Element, name: str, value: str) -> None:
    element.set(etree.QName(etree.QName(element).namespace, name), value)


def number_open_document_items(roots: list[etree._Element]) -> None:
    """A list that resumes at a deeper level is nested in items that take no number, but anydoc would count them."""
    starts = {
        (get_attribute(level.getparent(), "name"), get_attribute(level, "level")): get_attribute(level, "start-value")
        for root in roots
        for level in root.iter("{*}list-level-style-number")
    }

    def number_items(item_list: etree._Element, style: str | None, counters: list[int], depth: int) -> None:
        for item in item_list.iterchildren("{*}list-item"):
            is_continued = len(counters) > depth
            if not (is_continued and len(item) and item[0] is item.find("{*}list")):
                default = counters[depth] + 1 if is_continued else starts.get((style, str(depth + 1))) or 1
                counters[depth:] = [int(get_attribute(item, "start-value") or default)]
            _set_attribute(item, "start-value", str(counters[depth]))
            for child in item.iterchildren("{*}list"):
                number_items(child, style, counters, depth + 1)

    by_style: dict[str | None, list[int]] = {}
    by_id: dict[str | None, list[int]] = {}
    for item_list in (item for root in roots for item in root.iter("{*}list")):
        if not item_list.getparent().tag.endswith(("}list-item", "}list-header")):
            style = get_attribute(item_list, "style-name")
            counters = by_style.get(style, []) if get_attribute(item_list, "continue-numbering") == "true" else []
            counters = by_id.get(get_attribute(item_list, "continue-list", default=""), counters)
            by_style[style] = by_id[get_attribute(item_list, "id")] = counters
            number_items(item_list, style, counters, 0)
    # A heading has no outline number if it is in a list, or if its style sets an empty list style.
    styles = (style for root in roots for style in root.iter("{*}style"))
    unnumbered = {get_attribute(style, "name") for style in styles if get_attribute(style, "list-style-name") == ""}
    for heading in (heading for root in roots for heading in root.iter("{*}h")):
        if get_attribute(heading, "style-name") in unnumbered or list(heading.iterancestors("{*}list")):
            _set_attribute(heading, "is-list-header", "true")
