"""Keeps PDFium from reading the /ActualText of marked content where the page displays other words."""

import collections
import ctypes
import unicodedata

import pypdfium2
from pypdfium2 import raw

from sparsemerge.documents.pdf_objects import PageObjects, call_for_each, create_handles

KEY = b"ActualText"


def remove_undisplayed_actual_text(page: pypdfium2.PdfPage, objects: PageObjects) -> None:
    """The entry stays if it adds no letter or digit, or if its glyphs have no Unicode values, as ligatures may not."""
    owners, marks = objects.marks
    value_types = call_for_each(raw.FPDFPageObjMark_GetParamValueType, create_handles(marks), [KEY] * len(marks))
    spans = collections.defaultdict(list)
    for owner, mark, value_type in zip(owners, marks, value_types, strict=True):
        if value_type == raw.FPDF_OBJECT_STRING:
            spans[mark].append(objects.addresses[owner])
    if not spans:
        return
    entries = []
    for address, members in spans.items():
        handles = ctypes.cast(members[0], raw.FPDF_PAGEOBJECT), ctypes.cast(address, raw.FPDF_PAGEOBJECTMARK)
        raw.FPDFPageObjMark_GetParamBlobValue(handles[1], KEY, None, 0, size := ctypes.c_ulong())
        raw.FPDFPageObjMark_GetParamBlobValue(handles[1], KEY, value := (ctypes.c_ubyte * size.value)(), size, size)
        raw.FPDFPageObjMark_RemoveParam(*handles, KEY)
        entries.append((handles, members, value))
    text_page = page.get_textpage()
    columns = [text_page.raw] * text_page.count_chars(), range(text_page.count_chars())
    functions = raw.FPDFText_GetTextObject, raw.FPDFText_GetUnicode, raw.FPDFText_HasUnicodeMapError
    # The text of each object by its address, with NUL for a glyph that has no Unicode value.
    glyphs = collections.defaultdict[int, str](str)
    for address, code, is_unmapped in zip(*(call_for_each(function, *columns) for function in functions), strict=True):
        glyphs[address] += "\0" if is_unmapped else chr(code & 0x1FFFFF)
    for handles, members, value in entries:
        encoding = "utf-16" if bytes(value[:2]) in (b"\xfe\xff", b"\xff\xfe") else "latin-1"
        actual = bytes(value).decode(encoding, "ignore")
        displayed = "".join(glyphs[member] for member in members)
        added = set(unicodedata.normalize("NFKD", actual)) - set(unicodedata.normalize("NFKD", displayed))
        if not any(map(str.isalnum, added)) or not displayed or "\0" in displayed:
            raw.FPDFPageObjMark_SetBlobParam(page.pdf, *handles, KEY, value, len(value))
