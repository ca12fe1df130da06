"""Reads the objects and characters of a PDF page into arrays. A page can have one object per glyph.

A box is a row of left, bottom, right and top, in points.
"""

import ctypes
import functools
import itertools
import math
from collections.abc import Iterable
from typing import Any

import numpy
import pypdfium2
from numpy import ndarray
from pypdfium2 import raw

BUFFER_ROW_COUNT = 4096
# In points. A table cell often clips the edge of a glyph.
MAXIMUM_CLIPPED_MARGIN = 1
# In units of the font size. A glyph above MAXIMUM_GLYPH_HEIGHT shows that a Type 3 font states too small a size.
CAPITAL_HEIGHT, MAXIMUM_GLYPH_HEIGHT = 0.75, 1.2
OUTWARD = numpy.array([-1, -1, 1, 1])
# A shape on a check box or a radio button selects it, and is read as text.
CHECK_BOX_CODES = [ord(character) for character in "☐□◻❏❐❑❒○◯❍"]
IS_SPACE = numpy.array([chr(code).isspace() for code in range(0x3002)])


def call_for_each(function: Any, *columns: Iterable[Any]) -> list[Any]:
    """Maps a PDFium function without checking its arguments, which must be integers or results of create_handles."""
    return list(map(_get_unchecked_function(function.__name__), *columns))


@functools.cache
def _get_unchecked_function(name: str) -> Any:
    function = getattr(raw, name)
    result_type = function.restype if function.restype in (ctypes.c_int, ctypes.c_double) else ctypes.c_size_t
    return ctypes.cast(function, ctypes.PYFUNCTYPE(result_type))


def create_handles(addresses: Iterable[int]) -> list[Any]:
    """Converts the pointers that call_for_each returns to arguments."""
    return list(map(ctypes.c_void_p.from_param, addresses))


@functools.cache
def _get_buffer(dtype: str, width: int) -> tuple[ndarray, list[list[Any]]]:
    buffer = numpy.zeros((BUFFER_ROW_COUNT, width), dtype)
    pointers = create_handles(range(buffer.ctypes.data, buffer.ctypes.data + buffer.nbytes, buffer.itemsize))
    return buffer, [pointers[column::width] for column in range(width)]


def read_for_each(function: Any, dtype: str, width: int, *columns: list[Any]) -> ndarray:
    """Returns, for each row of `columns`, the `width` values that `function` writes to its remaining parameters."""
    buffer, pointers = _get_buffer(dtype, width)
    result = numpy.empty((len(columns[0]), width))
    for start in range(0, len(result), BUFFER_ROW_COUNT):
        inputs = [column[start : start + BUFFER_ROW_COUNT] for column in columns]
        buffer[: len(inputs[0])] = 0
        call_for_each(function, *inputs, *pointers[: len(function.argtypes) - len(columns)])
        result[start : start + BUFFER_ROW_COUNT] = buffer[: len(inputs[0])]
    return result


def has_overlap(boxes: ndarray, box: Iterable[float]) -> ndarray:
    """Reports which of `boxes`, or of points, touch `box`."""
    left, bottom, right, top = box
    return (boxes[:, 0] <= right) & (boxes[:, 1] <= top) & (boxes[:, -2] >= left) & (boxes[:, -1] >= bottom)


def rotate_boxes(boxes: ndarray, direction: complex) -> ndarray:
    """Returns the boxes in coordinates in which `direction` points to the right."""
    return boxes if direction == 1 else rotate_boxes(boxes[..., [1, 2, 3, 0]] * [1, -1, 1, -1], direction / 1j)


class PageText:
    """The characters of a page, indexed as in PDFium, and the indices and boxes of each word's first and last one.

    `direction` is that of most baselines: 1, 1j, -1 or -1j.
    """

    def __init__(self, text_page: pypdfium2.PdfTextPage, text: str, direction: complex) -> None:
        self.text_page, self.text, self.direction = text_page, text, direction
        self.codes = codes = numpy.frombuffer(text.encode("utf-32-le", "surrogatepass"), "<u4")
        is_hyphen = (codes == 0xFFFE) | (codes == 2)  # These stand for a hyphen and the line break after it.
        self.line_indices = numpy.cumsum((codes == ord("\r")) | (codes == ord("\n")) | is_hyphen) - is_hyphen
        (self.glyph_indices,) = (~IS_SPACE.take(codes, mode="clip")).nonzero()
        positions = self.glyph_indices + self.line_indices[self.glyph_indices]
        self.is_boundary = numpy.ones(len(positions) + 1, bool)
        self.is_boundary[1:-1] = positions[1:] - positions[:-1] > 1
        self.starts, self.ends = self.glyph_indices[self.is_boundary[:-1]], self.glyph_indices[self.is_boundary[1:]]
        self.start_boxes, self.end_boxes = self.read_line_boxes(self.starts), self.read_line_boxes(self.ends)

    def create_arguments(self, indices: ndarray) -> tuple[list[Any], list[int]]:
        """Returns the columns for a function of a text page and a character index."""
        return [ctypes.byref(self.text_page.raw.contents)] * len(indices), indices.tolist()

    def read_line_boxes(self, indices: ndarray) -> ndarray:
        """Returns boxes that have the height of the font."""
        boxes = read_for_each(raw.FPDFText_GetLooseCharBox, "f4", 4, *self.create_arguments(indices))
        return boxes[:, [0, 3, 2, 1]]

    @functools.cached_property
    def glyph_boxes(self) -> ndarray:
        """The tight box of each of `glyph_indices`."""
        boxes = read_for_each(raw.FPDFText_GetCharBox, "f8", 4, *self.create_arguments(self.glyph_indices))
        return boxes[:, [0, 2, 1, 3]]

    @functools.cached_property
    def font_metrics(self) -> tuple[ndarray, ndarray]:
        """The baseline and the font size of each glyph. The size is 0 if the glyph has another direction."""
        arguments = self.create_arguments(self.glyph_indices)
        origins = read_for_each(raw.FPDFText_GetCharOrigin, "f8", 2, *arguments).view(complex)[:, 0] / self.direction
        matrices = read_for_each(raw.FPDFText_GetMatrix, "f4", 6, *arguments).view(complex)
        scales = numpy.array(call_for_each(raw.FPDFText_GetFontSize, *arguments)) / self.direction
        x_axes, y_axes = matrices[:, 0] * scales, matrices[:, 1] * scales
        _, bottoms, _, tops = rotate_boxes(self.glyph_boxes, self.direction).T
        heights, sizes = tops - bottoms, abs(y_axes.imag)
        sizes = numpy.where(heights > MAXIMUM_GLYPH_HEIGHT * sizes, heights / CAPITAL_HEIGHT, sizes)
        return origins.imag, numpy.where(abs(x_axes.imag) <= abs(x_axes.real) / 2, sizes, 0)

    def select_glyphs(self, areas: Iterable[Iterable[float]]) -> ndarray:
        """Reports which of `glyph_indices` have their center in one of `areas`."""
        is_inside = numpy.zeros(len(self.glyph_indices), bool)
        for area in areas:
            is_inside |= has_overlap((self.glyph_boxes[:, :2] + self.glyph_boxes[:, 2:]) / 2, area)
        return is_inside


class PageObjects:
    """The objects of a page in drawing order, with each form replaced by its content."""

    def __init__(self, page: pypdfium2.PdfPage, first_annotation_index: float = math.inf) -> None:
        self._first_annotation_index = first_annotation_index
        self.addresses: list[int] = []
        self.handles: list[Any] = []
        self._modes: list[ndarray] = []
        self._forms: list[tuple[slice, ndarray]] = []
        self._add_objects(ctypes.byref(page.raw.contents), raw.FPDFPage_CountObjects, raw.FPDFPage_GetObject)
        self.render_modes = numpy.concatenate(self._modes)
        self.is_text = self.render_modes != raw.FPDF_TEXTRENDERMODE_UNKNOWN
        self.kinds = numpy.full(len(self.handles), raw.FPDF_PAGEOBJ_TEXT)
        self.kinds[~self.is_text] = call_for_each(raw.FPDFPageObj_GetType, self.select_handles(~self.is_text))
        self.is_in_form = numpy.zeros(len(self.handles), bool)
        for span, _ in self._forms:
            self.is_in_form[span] = True

    def select_handles(self, mask: ndarray) -> list[Any]:
        """Returns the handles at which `mask` is true."""
        return [self.handles[index] for index in mask.nonzero()[0].tolist()]

    @functools.cached_property
    def boxes(self) -> ndarray:
        """The box of each object on the page."""
        boxes = read_for_each(raw.FPDFPageObj_GetBounds, "f4", 4, self.handles)
        for span, matrix in self._forms:  # An inner form precedes the outer one.
            corners = boxes[span, [[0, 1], [0, 3], [2, 1], [2, 3]]] @ matrix[:2] + matrix[2]
            boxes[span] = numpy.hstack([corners.min(axis=1), corners.max(axis=1)])
        return boxes

    @functools.cached_property
    def marks(self) -> tuple[list[int], list[int]]:
        """The index of the object, and the address of the mark, for each content mark of each object."""
        counts = call_for_each(raw.FPDFPageObj_CountMarks, self.handles)
        owners = numpy.arange(len(counts)).repeat(counts).tolist()
        indices = itertools.chain.from_iterable(map(range, filter(None, counts)))
        return owners, call_for_each(raw.FPDFPageObj_GetMark, map(self.handles.__getitem__, owners), indices)

    def find_owners(self, text: PageText) -> ndarray:
        """Returns the index of the object that draws each of `text.glyph_indices`, or -1."""
        indices = dict(zip(self.addresses, itertools.count()))
        addresses = call_for_each(raw.FPDFText_GetTextObject, *text.create_arguments(text.glyph_indices))
        return numpy.array([indices.get(address, -1) for address in addresses])

    def select_annotation_glyphs(self, text: PageText) -> ndarray:
        """Reports which of `text.glyph_indices` belong to a flattened annotation."""
        if self._first_annotation_index >= len(self.handles):
            return numpy.zeros(len(text.glyph_indices), bool)
        return self.find_owners(text) >= self._first_annotation_index

    def select_clipped(self) -> ndarray:
        """Reports which objects outside forms extend beyond a clipping path, or have one that is no rectangle."""
        clips = create_handles(call_for_each(raw.FPDFPageObj_GetClipPath, self.handles))
        counts = call_for_each(raw.FPDFClipPath_CountPaths, clips)
        if (maximum_count := max(counts, default=0)) < 1:
            return numpy.zeros(len(clips), bool)
        get_segments = functools.partial(call_for_each, raw.FPDFClipPath_GetPathSegment)
        # Objects that share their paths have the same address for the first segment of the last one.
        addresses = get_segments(clips, [count - 1 for count in counts], itertools.repeat(0))
        _, indices, inverse = numpy.unique(addresses, return_index=True, return_inverse=True)
        clips, limits = [clips[index] for index in indices], numpy.full((len(indices), 4), numpy.inf)
        for path in map(itertools.repeat, range(maximum_count)):
            segments = (create_handles(get_segments(clips, path, itertools.repeat(index))) for index in range(4))
            points = numpy.array([read_for_each(raw.FPDFPathSegment_GetPoint, "f4", 2, items) for items in segments])
            lengths = numpy.array(call_for_each(raw.FPDFClipPath_CountPathSegments, clips, path))
            boxes = numpy.hstack([points.min(axis=0), points.max(axis=0)])
            numpy.minimum(limits, boxes * OUTWARD + MAXIMUM_CLIPPED_MARGIN, out=limits, where=lengths[:, None] > 0)
            limits[(lengths > 5) | (points != points[[1, 2, 3, 0]]).all(axis=2).any(axis=0)] = -numpy.inf
        return (self.boxes * OUTWARD > limits[inverse]).view("u4")[:, 0] != 0

    def _add_objects(self, container: Any, count_objects: Any, get_object: Any) -> None:
        (count,) = call_for_each(count_objects, [container])
        addresses = call_for_each(get_object, itertools.repeat(container), range(count))
        handles = create_handles(addresses)
        modes = numpy.fromiter(call_for_each(raw.FPDFTextObj_GetTextRenderMode, handles), int, count)
        others = (modes < 0).nonzero()[0].tolist()
        kinds = call_for_each(raw.FPDFPageObj_GetType, map(handles.__getitem__, others))
        forms = [index for index, kind in zip(others, kinds, strict=True) if kind == raw.FPDF_PAGEOBJ_FORM]
        for previous, index in itertools.pairwise([-1, *forms, count]):
            self.addresses += addresses[previous + 1 : index]
            self.handles += handles[previous + 1 : index]
            self._modes.append(modes[previous + 1 : index])
            if index < count:
                start, matrix = len(self.handles), read_for_each(raw.FPDFPageObj_GetMatrix, "f4", 6, [handles[index]])
                self._add_objects(handles[index], raw.FPDFFormObj_CountObjects, raw.FPDFFormObj_GetObject)
                self._forms.append((slice(start, len(self.handles)), matrix.reshape(3, 2)))
