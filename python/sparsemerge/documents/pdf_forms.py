"""Reads what the text fields and typewriter annotations of a PDF file display, which can differ from their values."""

import ctypes

import pypdfium2
from pypdfium2 import raw

from sparsemerge.documents.extraction import MINIMUM_CONTRAST
from sparsemerge.documents.pdf_objects import PageObjects, PageText
from sparsemerge.documents.pdf_visibility import render_page, sample_pixels
from sparsemerge.documents.redaction import find_hidden_characters, find_marked_areas, iterate_annotations

TEXT_FIELD_TYPES = (raw.FPDF_FORMFIELD_TEXTFIELD, raw.FPDF_FORMFIELD_COMBOBOX)


def list_text_fields(page: pypdfium2.PdfPage) -> dict[int, int]:
    """Returns the flags of the annotation of each text field or typed text, by the annotation's index.

    A field in a layer (/OC) is omitted, because PDFium draws it even if the layer is hidden.
    """
    return {
        index: raw.FPDFAnnot_GetFlags(annotation)
        for index, (annotation, subtype, _) in enumerate(iterate_annotations(page))
        if _is_text_field(page, annotation, subtype) and not raw.FPDFAnnot_HasKey(annotation, b"OC")
    }


def _is_text_field(page: pypdfium2.PdfPage, annotation: raw.FPDF_ANNOTATION, subtype: int) -> bool:
    if subtype == raw.FPDF_ANNOT_FREETEXT:  # The others are comments.
        return _get_name(annotation, b"IT").lower() == "freetexttypewriter"
    if subtype != raw.FPDF_ANNOT_WIDGET:
        return False
    if page.formenv and (kind := raw.FPDFAnnot_GetFormFieldType(page.formenv, annotation)) >= 0:
        return kind in TEXT_FIELD_TYPES
    # A merge has dropped the field from the catalog. Its type may be inherited, but a check box has a state.
    return _get_name(annotation, b"FT") in ("Tx", "") and not raw.FPDFAnnot_HasKey(annotation, b"AS")


def _get_name(annotation: raw.FPDF_ANNOTATION, key: bytes) -> str:
    raw.FPDFAnnot_GetStringValue(annotation, key, buffer := (ctypes.c_ushort * 32)(), ctypes.sizeof(buffer))
    return bytes(buffer).decode("utf-16-le", "replace").rstrip("\0")


class FlattenedForm:
    """Turns `fields` into content of the page, so that the visibility check applies once the page is loaded again.

    It deletes the other annotations, because comments would become content too.
    """

    def __init__(self, page: pypdfium2.PdfPage, fields: dict[int, int]) -> None:
        self._object_count = len(PageObjects(page).handles)
        self._marked_areas = [area[1:] for area in find_marked_areas(page)]
        self._images = []
        for added_flag in (raw.FPDF_ANNOT_FLAG_HIDDEN, 0):
            for index, (annotation, _, _) in enumerate(iterate_annotations(page)):
                if index in fields:
                    raw.FPDFAnnot_SetFlags(annotation, fields[index] | added_flag)
            self._images.append(render_page(page))
        for index in reversed(range(raw.FPDFPage_GetAnnotCount(page))):
            if index not in fields or fields[index] & raw.FPDF_ANNOT_FLAG_NOVIEW:
                raw.FPDFPage_RemoveAnnot(page, index)
        if raw.FPDFPage_Flatten(page, raw.FLAT_NORMALDISPLAY) == raw.FLATTEN_FAIL:
            raise ValueError("its form fields cannot be read; print it to PDF")

    def classify_characters(
        self, page: pypdfium2.PdfPage, objects: PageObjects, text: PageText
    ) -> tuple[set[int], set[int]]:
        """Returns the indices of the characters that belong to no field, and of those that no field displays."""
        without_fields, with_fields = (sample_pixels(page, image, text.glyph_boxes) for image in self._images)
        # Flattening reveals a field that is under another annotation.
        is_hidden = abs(with_fields - without_fields).max(axis=(0, 2, 3)) < MINIMUM_CONTRAST
        hidden = text.glyph_indices[is_hidden | text.select_glyphs(self._marked_areas)]
        own = text.glyph_indices[objects.find_owners(text) < self._object_count]
        return set(own.tolist()), set(hidden.tolist()) | find_hidden_characters(page, objects, text)
