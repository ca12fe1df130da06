"""Reads HTML with inscriptis, after removing hidden text. A page whose layout matters is printed and read as PDF."""

import functools
import re
from pathlib import Path
from typing import Any
from urllib.parse import unquote
from urllib.request import DataHandler, Request

import lxml.html
from inscriptis.css_profiles import CSS_PROFILES
from inscriptis.html_engine import Inscriptis
from inscriptis.model.config import ParserConfig
from turbohtml.etree import document_fromstring, to_lxml_html

from sparsemerge.documents.extraction import (
    Extraction,
    decode_text,
    describe_hidden_text,
    format_list_number,
    replace_own_text,
)
from sparsemerge.documents.html_layout import print_page
from sparsemerge.documents.html_styles import Styles, compute_styles
from sparsemerge.documents.html_visibility import remove_hidden_html_text
from sparsemerge.documents.pdf import extract_pdf_text
from sparsemerge.documents.symbol_fonts import decode_symbols

LIST_MARKERS = {"a": "lower_alpha", "A": "upper_alpha", "i": "lower_roman", "I": "upper_roman"}
MAXIMUM_RESOURCE_BYTES = 16 << 20
EMPTY_XML_ELEMENT = re.compile(r"<(?!br\b)([\w:]++)([^<>]*)/>")
REMOTE_URL = re.compile(r"//|[a-z][a-z0-9+.-]*:", re.IGNORECASE)
DOCTYPE = re.compile(r"<!doctype[^<>]*>|$", re.IGNORECASE)


def extract_html_text(markup: str, path: Path | None = None) -> Extraction:
    """Returns one line per paragraph or table row. Of what `markup` refers to, only files beside `path` are loaded."""
    # lxml's own parser ends an inline element such as <s> at a paragraph inside it, and a browser's does not.
    markup = EMPTY_XML_ELEMENT.sub(r"<\1\2></\1>", markup) if markup.startswith("<?xml") else markup
    root: Any = to_lxml_html(document_fromstring(markup))
    linked_paths = []

    def read_resource(url: str) -> str:
        if (url := url.strip().replace("\\", "/")).startswith("data:"):
            return decode_text(DataHandler().data_open(Request(url)).read())
        if REMOTE_URL.match(url) or path is None:
            return ""
        linked_paths.append(linked_path := path.parent / unquote(re.split("[?#]", url)[0]))
        if linked_path.is_file():  # A browser, too, displays the page without a missing file.
            if linked_path.stat().st_size > MAXIMUM_RESOURCE_BYTES:
                raise ValueError(f"{linked_path} exceeds {MAXIMUM_RESOURCE_BYTES >> 20} MiB")
            return decode_text(linked_path.read_bytes())
        return ""

    styles = compute_styles(root, read_resource)
    lxml.etree.strip_elements(root, "script", "style", "title", with_tail=False)
    hidden_count, needs_layout = remove_hidden_html_text(root, styles)
    if needs_layout:
        pdf = print_page(to_lxml_html(document_fromstring(markup)), DOCTYPE.findall(markup)[0], path)
        text = extract_pdf_text(pdf).text
        # Text that is clipped or outside the page is not in the PDF, so the PDF reader cannot count it.
        hidden_count += max(0, sum(map(len, root.text_content().split())) - sum(map(len, text.split())))
    else:
        text = _convert_to_text(root, styles)
    return Extraction(text, describe_hidden_text(hidden_count), bool(linked_paths))


def _convert_to_text(root: lxml.html.HtmlElement, styles: Styles) -> str:
    fonts = {None: ""}
    for element in root.iter("*"):
        font = styles[element].get("font-family", "").partition(",")[0].strip("\"' ")
        fonts[element] = font or fonts[element.getparent()]
        replace_own_text(element, functools.partial(decode_symbols, fonts[element]))
    for ordered_list in root.findall(".//ol"):
        number = _parse_number(ordered_list.get("start", ""), 1)
        list_style = styles[ordered_list].get("list-style", "").partition(" ")[0]
        marker = list_style or LIST_MARKERS.get(ordered_list.get("type"), "")
        for item in ordered_list.findall("li"):
            number = _parse_number(item.get("value", ""), number)
            label = "" if marker == "none" else f"{format_list_number(marker, number)}."
            first = item[0] if len(item) and item[0].tag == "p" and not (item.text or "").strip() else item
            first.text = f"{label} {first.text or ''}"
            item.tag, number = "div", number + 1
    # inscriptis would align the cells of a row in columns, which interleaves their paragraphs.
    for element in list(root.iter("table", "tr", "td", "th")):
        element.tag, element.tail = "span" if element.tag in ("td", "th") else "div", f" {element.tail or ''}"
    lines = Inscriptis(root, ParserConfig(css=CSS_PROFILES["strict"])).get_text().splitlines()
    return "\n".join(filter(None, map(str.strip, lines)))


def _parse_number(text: str, default: int) -> int:
    return int(text) if text.isdecimal() else default
