"""Reads the annotations of a PDF page. What a text field displays can differ from its value, so it is flattened."""

import ctypes
import math

import numpy
import pypdfium2
from pypdfium2 import raw

from sparsemerge.documents.pdf_objects import PageObjects

# In points. The rectangle of a horizontal line can miss the centers of the glyphs that it strikes.
PEN_MARGIN = 3
PEN_SUBTYPES = (raw.FPDF_ANNOT_INK, raw.FPDF_ANNOT_LINE, raw.FPDF_ANNOT_POLYLINE, raw.FPDF_ANNOT_POLYGON)
TEXT_FIELD_TYPES = (raw.FPDF_FORMFIELD_TEXTFIELD, raw.FPDF_FORMFIELD_COMBOBOX)

Box = tuple[float, ...]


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


class Annotations:
    """The areas of the annotations of `page`. With a text field, all become content once the page is loaded again.

    Attributes:
        fields: Text fields and typed text.
        pens: Pen strokes. `undrawn_pens` lack an appearance stream, so a viewer draws them but PDFium may not.
        comments: All others that are drawn. `deletions` are the areas that they strike out or redact.
        first_object_index: That of the first page object that was an annotation.
    """

    def __init__(self, page: pypdfium2.PdfPage) -> None:
        self.fields, self.pens, self.undrawn_pens, self.comments, self.deletions = (list[Box]() for _ in range(5))
        for index in range(raw.FPDFPage_GetAnnotCount(page)):
            self._add_annotation(page, annotation := raw.FPDFPage_GetAnnot(page, index))
            raw.FPDFPage_CloseAnnot(annotation)
        self.first_object_index = len(PageObjects(page).handles) if self.fields else math.inf
        if self.fields:
            page.render(scale=0.1)  # It generates the missing appearance streams.
            page.flatten()

    def _add_annotation(self, page: pypdfium2.PdfPage, annotation: raw.FPDF_ANNOTATION) -> None:
        raw.FPDFAnnot_GetRect(annotation, rectangle := raw.FS_RECTF())
        left, bottom, right, top = box = _enclose_points(rectangle)
        # Flattening would drop an annotation with the first flag and keep one with the second, unlike a viewer.
        flags = raw.FPDFAnnot_GetFlags(annotation) & ~raw.FPDF_ANNOT_FLAG_INVISIBLE
        raw.FPDFAnnot_SetFlags(annotation, raw.FPDF_ANNOT_FLAG_HIDDEN if flags & raw.FPDF_ANNOT_FLAG_NOVIEW else flags)
        if _is_text_field(page, annotation, subtype := raw.FPDFAnnot_GetSubtype(annotation)):
            self.fields.append(box)
        elif subtype in PEN_SUBTYPES:
            self.pens.append(box)
            if not raw.FPDFAnnot_HasKey(annotation, b"AP"):
                self.undrawn_pens.append((left, bottom - PEN_MARGIN, right, top + PEN_MARGIN))
        elif subtype not in (raw.FPDF_ANNOT_LINK, raw.FPDF_ANNOT_POPUP):
            self.comments.append(box)
        if subtype in (raw.FPDF_ANNOT_STRIKEOUT, raw.FPDF_ANNOT_REDACT):  # PDFium exposes no points of the latter.
            for index in range(count := raw.FPDFAnnot_CountAttachmentPoints(annotation)):
                raw.FPDFAnnot_GetAttachmentPoints(annotation, index, points := raw.FS_QUADPOINTSF())
                self.deletions.append(_enclose_points(points))
            self.deletions += [] if count else [box]


def _enclose_points(structure: ctypes.Structure) -> Box:
    points = numpy.frombuffer(bytes(structure), numpy.float32).reshape(-1, 2)
    return (*points.min(axis=0).tolist(), *points.max(axis=0).tolist())


def _is_text_field(page: pypdfium2.PdfPage, annotation: raw.FPDF_ANNOTATION, subtype: int) -> bool:
    if raw.FPDFAnnot_HasKey(annotation, b"OC"):  # PDFium draws a field even if its layer is hidden.
        return False
    if subtype == raw.FPDF_ANNOT_FREETEXT:
        raw.FPDFAnnot_GetStringValue(annotation, b"IT", intent := (ctypes.c_ushort * 32)(), ctypes.sizeof(intent))
        return bytes(intent).decode("utf-16-le", "replace").rstrip("\0").lower() == "freetexttypewriter"
    return raw.FPDFAnnot_GetFormFieldType(page.formenv, annotation) in TEXT_FIELD_TYPES
