"""Reads what the text fields and typewriter annotations of a PDF file display, which can differ from their values."""

import pypdfium2
from pypdfium2 import raw

from sparsemerge.documents.extraction import MINIMUM_CONTRAST
from sparsemerge.documents.pdf_objects import PageObjects, PageText, get_annotation_name
from sparsemerge.documents.pdf_redaction import (
    PEN_SUBTYPES,
    classify_characters,
    find_marked_areas,
    find_undrawn_pen_areas,
    iterate_annotations,
)
from sparsemerge.documents.pdf_visibility import render_page, sample_pixels

TEXT_FIELD_TYPES = (raw.FPDF_FORMFIELD_TEXTFIELD, raw.FPDF_FORMFIELD_COMBOBOX)


class FormDocument(pypdfium2.PdfDocument):
    """A document whose fields are loaded, also beside XFA data or if a merge has dropped them from its catalog."""

    def __init__(self, content: bytes) -> None:
        super().__init__(content)
        self.is_dynamic_form = super().get_formtype() == raw.FORMTYPE_XFA_FULL
        self.init_forms()
        raw.FPDF_RemoveFormFieldHighlight(self.formenv)

    def get_formtype(self) -> int:
        """init_forms loads only this type."""
        return raw.FORMTYPE_ACRO_FORM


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
        return get_annotation_name(annotation, b"IT").lower() == "freetexttypewriter"
    return raw.FPDFAnnot_GetFormFieldType(page.formenv, annotation) in TEXT_FIELD_TYPES


class FlattenedForm:
    """Turns `fields` into content of the page, so that the visibility check applies once the page is loaded again.

    It deletes the other annotations, except pen strokes, because comments would become content too.
    """

    def __init__(self, page: pypdfium2.PdfPage, fields: dict[int, int]) -> None:
        self._object_count = len(PageObjects(page).handles)
        self._marked_areas = [area[1:] for area in find_marked_areas(page)]
        self._pen_areas, self._images = list(find_undrawn_pen_areas(page)), []
        for added_flag in (raw.FPDF_ANNOT_FLAG_HIDDEN, 0):
            for index, (annotation, _, _) in enumerate(iterate_annotations(page)):
                if index in fields:
                    raw.FPDFAnnot_SetFlags(annotation, fields[index] | added_flag)
            self._images.append(render_page(page))
        for index, (_, subtype, _) in reversed(list(enumerate(iterate_annotations(page)))):
            if fields[index] & raw.FPDF_ANNOT_FLAG_NOVIEW if index in fields else subtype not in PEN_SUBTYPES:
                raw.FPDFPage_RemoveAnnot(page, index)
        page.flatten()

    def classify_characters(
        self, page: pypdfium2.PdfPage, objects: PageObjects, text: PageText
    ) -> tuple[set[int], set[int], dict[int, str]]:
        """Returns the indices of the characters of no field, of those that no field displays, and of doubtful ones."""
        without_fields, with_fields = (sample_pixels(page, image, text.glyph_boxes) for image in self._images)
        # Flattening reveals a field that is under another annotation.
        is_hidden = abs(with_fields - without_fields).max(axis=(0, 2, 3)) < MINIMUM_CONTRAST
        hidden = text.glyph_indices[is_hidden | text.select_glyphs(self._marked_areas)]
        own = text.glyph_indices[objects.find_owners(text) < self._object_count]
        invisible, reasons = classify_characters(page, objects, text)
        reasons |= dict.fromkeys(text.glyph_indices[text.select_glyphs(self._pen_areas)].tolist(), "ink")
        return set(own.tolist()), set(hidden.tolist()) | invisible, reasons
