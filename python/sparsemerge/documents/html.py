"""Reads HTML with inscriptis, after removing hidden text. A page whose layout matters is printed and read as PDF."""

import re
import secrets
from pathlib import Path
from typing import Any

import lxml.html
import pypdfium2
from inscriptis.css_profiles import CSS_PROFILES
from inscriptis.html_engine import Inscriptis
from inscriptis.model.config import ParserConfig
from lxml.html import HtmlElement, builder
from turbohtml.etree import document_fromstring, to_lxml_html

from sparsemerge.documents.decoding import extract_decoded_text
from sparsemerge.documents.extraction import Doubt, Extraction, describe_hidden_text, format_list_number
from sparsemerge.documents.html_resources import embed_style_sheets
from sparsemerge.documents.html_styles import HIDING_DECLARATION, Styles, compute_styles
from sparsemerge.documents.package import remove_elements
from sparsemerge.documents.pdf import extract_pdf_text
from sparsemerge.documents.renderers import print_with_chromium
from sparsemerge.documents.symbol_fonts import decode_symbols

LIST_MARKERS = {"a": "lower_alpha", "A": "upper_alpha", "i": "lower_roman", "I": "upper_roman"}
EMPTY_XML_ELEMENT = re.compile(r"<(?!br\b)([\w:]++)([^<>]*)/>")
# In the plain-text tables of EDGAR, <S> and <C> mark the columns.
COLUMN_MARKERS = re.compile(r"(?i)<s>([\s-]*<c>)+")
STRIKE_TAG = re.compile(r"(?i)<(/?)s(?=[\s>])")
DOCTYPE = re.compile(r"<!doctype[^<>]*>|$", re.IGNORECASE)
HIDDEN_ELEMENTS = (
    "//del | //s | //strike | //template | //noscript | //noembed | //iframe | //canvas | //video | //audio | //object"
    " | //svg | //*[@hidden or @popover] | //dialog[not(@open)] | //xml | //progress | //meter"
    " | //*[local-name() = 'annotation' or local-name() = 'annotation-xml' or local-name() = 'mphantom']"
    " | //option[not(@selected)][preceding-sibling::option or not(parent::select) or ../option/@selected]"
    " | //*[starts-with(@class, 'msocom')]"
    " | //*[contains(translate(@style, 'MSOELNTC ', 'msoelntc'), 'mso-element:comment')]"
)
# Scripts other than JSON data, handlers that need no action of the reader, and styles that depend on scripting.
NOSCRIPT_SHEETS = "//noscript//style | //noscript//link"
SCRIPTS = lxml.etree.XPath(
    "//@src[starts-with(translate(., 'JAVSCRIPT ', 'javscript'), 'javascript:')]"
    " | //@*[starts-with(name(), 'on')][not(contains(name(), 'click') or contains(name(), 'mouse'))]"
    f" | //script[not(contains(@type, 'json'))] | //@srcdoc | {NOSCRIPT_SHEETS}"
)
# A page can hide itself until its script has run, as a protection against framing does.
REVEALING_STYLE = ";visibility:visible!important;opacity:1!important;display:block!important"
# Chromium ignores this declaration of Word.
WORD_HIDING_DECLARATION = re.compile(r"(?i)mso-hide\s*:\s*all(\s*!\s*important)?")
# The width equals that of Chromium's window.
PRINT_STYLE = """@page { size: 1280px 1600px !important; margin: 0 !important }
* { print-color-adjust: exact !important; font-variant-ligatures: none !important; transition: none !important;
    animation-duration: 0s !important; animation-delay: 0s !important; text-shadow: none !important }"""


def extract_html_file(content: bytes, path: Path | None) -> Extraction:
    """Decodes the file `path`, and returns the result of extract_html_text."""
    return extract_decoded_text(content, lambda markup: extract_html_text(markup, path), is_html=True)


def extract_html_text(markup: str, path: Path | None = None) -> Extraction:
    """Returns one line per paragraph or table row. Links are relative to `path`, and add no text."""
    if markup.startswith("<?xml"):
        markup = EMPTY_XML_ELEMENT.sub(r"<\1\2></\1>", re.sub(r"<!\[CDATA\[|\]\]>", "", markup))
    # lxml's own parser ends an inline element such as <s> at a paragraph inside it, and a browser's does not.
    root: Any = to_lxml_html(document_fromstring(_remove_column_markers(markup)))
    base_reference = root.xpath("string(//base/@href)")
    has_scripts = bool(SCRIPTS(root))
    for element in root.xpath("/html | /html/body") if has_scripts else ():
        element.set("style", element.get("style", "") + REVEALING_STYLE)
    remove_elements(root, root.xpath(NOSCRIPT_SHEETS))  # A browser with scripts ignores them.
    lxml.etree.strip_elements(root, "script", "title", "meta", "base", with_tail=False)
    hidden_count = sum(map(_remove_element, root.xpath(HIDDEN_ELEMENTS)))
    sheets = embed_style_sheets(root, path, base_reference)
    doubts = (Doubt("script"),) * has_scripts + (Doubt("style-sheet"),) * sheets.is_doubtful
    if styles := compute_styles(root):
        for element, style in styles.items():
            if any(HIDING_DECLARATION.match(":".join(item)) for item in style.items()):
                hidden_count += _remove_element(element)
        text, omissions = _convert_to_text(root, styles), describe_hidden_text(hidden_count)
        return Extraction(text, omissions, sheets.paths, sheets.digest, doubts)
    # Hidden and clipped text is not in the PDF, so the PDF reader cannot count it.
    character_count = _count_characters(root)
    printed = extract_pdf_text(content := _print_page(root, DOCTYPE.findall(markup)[0]), has_running_lines=False)
    omissions = describe_hidden_text(hidden_count + max(0, character_count - sum(map(len, printed.text.split()))))
    # The count of hidden characters already includes the redacted ones.
    omissions |= {kind: detail for kind, detail in printed.omissions.items() if kind != "partly redacted"}
    with pypdfium2.PdfDocument(content) as document:  # print_layout.js sets the title.
        doubts += (Doubt("covered"),) * (document.get_metadata_value("Title") == "overlay")
    doubts += tuple(Doubt(doubt.reason, doubt.passage) for doubt in printed.doubts)
    return Extraction(printed.text, omissions, sheets.paths, sheets.digest, doubts)


def _remove_column_markers(markup: str) -> str:
    """An <s> with an end tag is a strike."""
    open_positions: list[int] = []
    for tag in STRIKE_TAG.finditer(markup):
        if not tag[1]:
            open_positions.append(tag.start())
        elif open_positions:
            open_positions.pop()
    positions = set(open_positions)
    return COLUMN_MARKERS.sub(lambda match: "" if match.start() in positions else match[0], markup)


def _count_characters(element: HtmlElement) -> int:
    return sum(len("".join(text.split())) for text in element.xpath(".//text()[not(parent::style)][ancestor::body]"))


def _remove_element(element: HtmlElement) -> int:
    """Returns the number of its characters, or 0 if an ancestor was removed before."""
    character_count = _count_characters(element)
    sheets = element.xpath("(.//style | .//link)[not(ancestor::template)]")  # These apply wherever they are.
    element.clear(keep_tail=True)
    element.tag = "span"
    for sheet in sheets:
        sheet.tail = None
        element.append(sheet)
    return character_count


def _print_page(root: HtmlElement, doctype: str) -> bytes:
    """Returns the page as PDF. It may load only data URLs, and only print_layout.js runs."""
    lxml.etree.strip_attributes(root, "alt", "title", "placeholder")  # A blocked image would display the first two.
    nonce = secrets.token_hex()
    policy = f"default-src data: 'unsafe-inline'; script-src 'nonce-{nonce}'; frame-src 'none'; object-src 'none'"
    root[:0] = [
        builder.META({"http-equiv": "Content-Security-Policy"}, content=policy),
        builder.STYLE(PRINT_STYLE),
        builder.SCRIPT(Path(__file__).with_name("print_layout.js").read_text(), nonce=nonce),
    ]
    markup = lxml.html.tostring(root, encoding="unicode")
    return print_with_chromium(doctype + WORD_HIDING_DECLARATION.sub("display:none!important", markup))


def _convert_to_text(root: HtmlElement, styles: Styles) -> str:
    fonts = {None: ""}
    for element in root.iter("*"):
        font = styles[element].get("font-family", "").partition(",")[0].strip("\"' ")
        fonts[element] = font or fonts[element.getparent()]
        element.text = decode_symbols(fonts[element], element.text or "")
        element.tail = decode_symbols(fonts[element.getparent()], element.tail or "")
    for field in root.xpath("//input[@value]"):
        if field.get("type", "text").lower() in ("text", "date", "number", "email", "tel"):
            field.tag, field.text = "span", f" {field.get('value')} "
    for ordered_list in root.findall(".//ol"):
        number = int(start) if (start := ordered_list.get("start", "")).isdecimal() else 1
        list_style = styles[ordered_list].get("list-style", "").partition(" ")[0]
        marker = list_style or LIST_MARKERS.get(ordered_list.get("type"), "")
        for item in ordered_list.findall("li"):
            number = int(value) if (value := item.get("value", "")).isdecimal() else number
            label = "" if marker == "none" else f"{format_list_number(marker, number)}."
            first = item[0] if len(item) and item[0].tag == "p" and not (item.text or "").strip() else item
            first.text = f"{label} {first.text or ''}"
            item.tag, number = "div", number + 1
    # inscriptis would align the cells of a row in columns, which interleaves their paragraphs.
    for element in list(root.iter("table", "tr", "td", "th")):
        element.tag, element.tail = "span" if element.tag in ("td", "th") else "div", f" {element.tail or ''}"
    lines = Inscriptis(root, ParserConfig(css=CSS_PROFILES["strict"])).get_text().splitlines()
    return "\n".join(filter(None, map(str.strip, lines)))
