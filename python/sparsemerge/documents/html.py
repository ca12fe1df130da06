"""Reads HTML with inscriptis, after removing what a browser hides or strikes through."""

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

from sparsemerge.documents.extraction import Extraction, decode_text, describe_hidden_text, format_list_label
from sparsemerge.documents.html_styles import compute_styles
from sparsemerge.documents.html_visibility import remove_hidden_html_text
from sparsemerge.documents.symbol_fonts import decode_own_text

LIST_MARKERS = {"a": "lower_alpha", "A": "upper_alpha", "i": "lower_roman", "I": "upper_roman"}
MAXIMUM_RESOURCE_BYTES = 16 << 20
EMPTY_XML_ELEMENT = re.compile(r"<(?!br\b)([\w:]++)([^<>]*)/>")
REMOTE_URL = re.compile(r"//|[a-z][a-z0-9+.-]*:", re.IGNORECASE)
FONT_URL = re.compile(r"//(fonts?\.|use\.typekit\.|fast\.fonts\.)|font-?awesome")
# A browser saves a complete page as its scripts have left it. EDGAR admits no script in a filing, but adds its own.
STATIC_PAGE_MARKER = re.compile(
    r"<!--\s*(saved from url=\(\d+\)(?!about:)|Page saved with SingleFile)|<SEQUENCE>|xmlns:ix="
)
DISPLAY_CHANGE = re.compile(
    r"""(\.|\[\s*["'])\s*(style|css|\w*class|hid|fade|slide|toggle|remove|replace[CW]|detach|empty|animate|sheet"""
    r"|(inner|outer)?(html|text)\s*[(=]|textContent|nodeValue|(set)?attr|adopted)|\beval\(|<(style|link)",
    re.IGNORECASE,
)


def extract_html_text(markup: str, path: Path | None = None) -> Extraction:
    """Returns one line per paragraph or table row. Of what `markup` refers to, only files beside `path` are loaded."""
    # lxml's own parser ends an inline element such as <s> at a paragraph inside it, and a browser's does not.
    markup = EMPTY_XML_ELEMENT.sub(r"<\1\2></\1>", markup) if markup.startswith("<?xml") else markup
    root: Any = to_lxml_html(document_fromstring(markup))
    remote_urls, linked_paths = [], []

    def read_resource(url: str) -> str:
        if (url := url.strip().replace("\\", "/")).startswith("data:"):
            return decode_text(DataHandler().data_open(Request(url)).read())
        if REMOTE_URL.match(url) or path is None:
            remote_urls.extend([] if FONT_URL.search(url) else [url])
            return ""
        linked_paths.append(linked_path := path.parent / unquote(re.split("[?#]", url)[0]))
        if url.startswith("/"):  # It is relative to a web server's root directory.
            remote_urls.append(url)
        elif linked_path.is_file():  # A browser, too, displays the page without a missing file.
            if linked_path.stat().st_size > MAXIMUM_RESOURCE_BYTES:
                raise ValueError(f"{linked_path} exceeds {MAXIMUM_RESOURCE_BYTES >> 20} MiB")
            return decode_text(linked_path.read_bytes())
        return ""

    if not _is_static_page(markup, root, path):
        scripts = [item for item in root.iter("script") if re.search("^$|script|module", item.get("type", "").lower())]
        sources = [read_resource(item.get("src")) if item.get("src") else item.text or "" for item in scripts]
        sources = [source for source in sources if "function msoCommentShow" not in source]  # Word's comment pop-ups.
        if any(map(DISPLAY_CHANGE.search, sources + root.xpath("//@onload | //@onerror | //@onpageshow"))):
            detail = "its scripts may hide text; save it from a browser as a complete page or as PDF"
            return Extraction("", {"unsupported": detail})
    styles = compute_styles(root, read_resource)
    lxml.etree.strip_elements(root, "script", "style", "title", with_tail=False)
    undecided = set(root.xpath("//body//*[@class or @id]") if remote_urls else ())
    omissions = describe_hidden_text(remove_hidden_html_text(root, styles, undecided))
    if undecided and omissions:
        omissions["partly hidden"] += f", with what {remote_urls[0]!r} may hide; save it as a complete page"
    fonts = {None: ""}
    for element in root.iter("*"):
        font = styles[element].get("font-family", "").partition(",")[0].strip("\"' ")
        decode_own_text(element, fonts.setdefault(element, font or fonts[element.getparent()]))
    for ordered_list in root.findall(".//ol"):
        number = _parse_number(ordered_list.get("start", ""), 1)
        list_style = styles[ordered_list].get("list-style", "").partition(" ")[0]
        marker = list_style or LIST_MARKERS.get(ordered_list.get("type"), "")
        has_counter = "counter-reset" in styles[ordered_list]
        for item in ordered_list.findall("li"):
            number = _parse_number(item.get("value", ""), number)
            label = format_list_label(marker.replace("latin", "alpha"), number)
            first = item[0] if len(item) and item[0].tag == "p" and not (item.text or "").strip() else item
            first.text = f"{'' if marker == 'none' and not has_counter else label} {first.text or ''}"
            item.tag, number = "div", number + 1
    # inscriptis would align the cells of a row in columns, which interleaves their paragraphs.
    for element in list(root.iter("table", "tr", "td", "th")):
        element.tag, element.tail = "span" if element.tag in ("td", "th") else "div", f" {element.tail or ''}"
    lines = Inscriptis(root, ParserConfig(css=CSS_PROFILES["strict"])).get_text().splitlines()
    return Extraction("\n".join(filter(None, map(str.strip, lines))), omissions, bool(linked_paths))


def _is_static_page(markup: str, root: lxml.html.HtmlElement, path: Path | None) -> bool:
    """Firefox leaves no marker, but refers to a directory such as NAME_files."""
    directory = re.compile(rf"(\./)?{re.escape(path.stem if path else '')}[-_]\w+/")
    urls = map(unquote, root.xpath("//script/@src | //link/@href | //img/@src"))
    return bool(STATIC_PAGE_MARKER.search(markup, 0, 4096)) or any(map(directory.match, urls))


def _parse_number(text: str, default: int) -> int:
    return int(text) if text.isdecimal() else default
