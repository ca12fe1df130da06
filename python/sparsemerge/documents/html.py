"""Reads HTML with inscriptis, after removing what a browser hides or strikes through."""

import lxml.html
from inscriptis.css_profiles import CSS_PROFILES
from inscriptis.html_engine import Inscriptis
from inscriptis.model.config import ParserConfig

from sparsemerge.documents.extraction import Extraction, describe_hidden_text, format_list_label
from sparsemerge.documents.html_styles import compute_styles, remove_hidden_html_text

LIST_MARKERS = {"a": "lower_alpha", "A": "upper_alpha", "i": "lower_roman", "I": "upper_roman"}


def extract_html_text(markup: str) -> Extraction:
    """Returns one line per paragraph or table row. Nothing that `markup` refers to is loaded."""
    if not markup.strip():
        return Extraction("")
    root = lxml.html.document_fromstring(markup.encode(), lxml.html.HTMLParser(encoding="utf-8", huge_tree=True))
    styles = compute_styles(root)
    hidden_count = remove_hidden_html_text(root, styles)
    for ordered_list in root.findall(".//ol"):
        number = _parse_number(ordered_list.get("start", ""), 1)
        list_style = styles[ordered_list].get("list-style-type", "").partition(" ")[0]
        marker = list_style or LIST_MARKERS.get(ordered_list.get("type"), "")
        for item in ordered_list.findall("li"):
            number = _parse_number(item.get("value", ""), number)
            label = format_list_label(marker.replace("latin", "alpha"), number)
            first = item[0] if len(item) and item[0].tag == "p" and not (item.text or "").strip() else item
            first.text = f"{label} {first.text or ''}"
            item.tag, number = "div", number + 1
    # inscriptis would align the cells of a row in columns, which interleaves their paragraphs.
    for element in list(root.iter("table", "tr", "td", "th")):
        element.tag, element.tail = "span" if element.tag in ("td", "th") else "div", f" {element.tail or ''}"
    lines = Inscriptis(root, ParserConfig(css=CSS_PROFILES["strict"])).get_text().splitlines()
    return Extraction("\n".join(filter(None, map(str.strip, lines))), describe_hidden_text(hidden_count))


def _parse_number(text: str, default: int) -> int:
    return int(text) if text.isdecimal() else default
