"""Finds the rules, lines and pen strokes that strike through the text of a PDF page."""

import ctypes
import functools
import itertools
from collections.abc import Iterator
from typing import NamedTuple

import numpy
from numpy import ndarray
from pypdfium2 import PdfBitmap, PdfPage, raw

from sparsemerge.documents.extraction import MAXIMUM_TINY_POINTS, MINIMUM_CONTRAST
from sparsemerge.documents.pdf_objects import (
    OUTWARD,
    PageObjects,
    PageText,
    call_for_each,
    create_handles,
    get_annotation_name,
    has_overlap,
    read_for_each,
    rotate_boxes,
)

# In points. A rule that is higher than THIN_RULE_HEIGHT strikes only text that is high enough.
THIN_RULE_HEIGHT, MAXIMUM_RULE_HEIGHT, MAXIMUM_OVERHANG = 3, 20, 8
# In points, about half a page. A shorter rule across text is a strike, unless it has a part for each cell.
MINIMUM_TABLE_RULE_WIDTH = 300
# In points. The strike of a comma is short, and so are the parts of a chart that precede its labels.
MINIMUM_RULE_WIDTH, MINIMUM_BACKGROUND_RULE_WIDTH = 2, 4
# In points. Thin boxes at the same height form one rule. A gap can be as wide as a period only between two dashes,
# or between two longer parts if no glyph is within MAXIMUM_GLYPH_DISTANCE above or below it.
MAXIMUM_RULE_GAP, MAXIMUM_DASH_GAP, MAXIMUM_DASH_WIDTH, MAXIMUM_GLYPH_DISTANCE = 0.5, 3, 4, 6
# In units of the font size. An elevation is the height of a rule's center, or a glyph's top, above the baseline.
MAXIMUM_RULE_SHARE, MINIMUM_GLYPH_ELEVATION = 0.45, 0.06
MINIMUM_STRIKE_ELEVATION, MAXIMUM_STRIKE_ELEVATION, MAXIMUM_ANNOTATION_ELEVATION = 0.13, 0.5, 0.6
# In units of the font size of their line: the sizes of superscripts and subscripts, and the offset of their baseline.
MINIMUM_SCRIPT_SIZE, MAXIMUM_SCRIPT_SIZE, MAXIMUM_SCRIPT_OFFSET = 0.4, 0.9, 0.5
# In units of the font size. A higher text object is not part of the line, but is a watermark, for example.
MAXIMUM_LINE_HEIGHT = 3
# In units of the font size. It limits the size of a rendered area.
MAXIMUM_LINE_WIDTH = 500
# In points. A translucent stroke of this width highlights its text.
MINIMUM_HIGHLIGHTER_WIDTH = 5
# A path with more segments is a drawing.
MAXIMUM_SEGMENT_COUNT = 2000
RECTANGLE_SEGMENT_COUNT = 5
MAXIMUM_RULE_SLOPE = 0.25
# PDFium visits every object of a page to render one decoration. This many visits take about 10 seconds.
MAXIMUM_OBJECT_VISIT_COUNT = 300_000_000
# PDFium reports these levels of red, green and blue as the color of a tiling pattern and of a gradient.
PATTERN_LEVELS = (191, 255)
# The resolution at which a decoration is rendered.
FONT_SIZE_PIXELS = 40
# A rendered rule has ink in this share of its columns. A wave crosses its center line this often, unlike a
# radical sign. A pattern can be cut off after its first crossing.
MINIMUM_INKED_SHARE, MINIMUM_WAVE_CROSSING_COUNT = 0.3, 4
# The share of a wave's columns that are at a crest or a trough.
WAVE_CREST_SHARE = 0.1
# A rendered band that is higher and is no wave is a highlight, a shading or a hatch line, unless it obscures text.
MAXIMUM_BAND_PIXELS = FONT_SIZE_PIXELS / 4
# In units of the font size. A band with a lower bottom edge reaches the baseline, as a highlight does.
MINIMUM_BAND_ELEVATION = 0.05
# The weights of red, green and blue in ITU-R BT.601.
LUMA_WEIGHTS = numpy.array([0.299, 0.587, 0.114])
# In levels of luma, of 255, between a highlight and its background.
MAXIMUM_HIGHLIGHT_CONTRAST = 128
# In points. The last dot of a rule can extend this far beyond its text, because it is rounded to pixels.
MAXIMUM_DOT_OVERHANG = 0.75


class Rule(NamedTuple):
    """A line in the direction of the text, in points. Annotations follow the last object in `object_index`.

    `dash_gap` is the gap before the last dot or dash, or 0 if the rule is solid. `is_joined` is true if it
    has several parts, and `is_rendered` if it was measured in a rendering. `is_band` is true if it is as high as a
    highlight.
    """

    left: float
    right: float
    middle: float
    height: float
    object_index: int
    dash_gap: float = 0
    is_joined: bool = False
    is_rendered: bool = False
    is_band: bool = False


def select_struck_glyphs(page: PdfPage, objects: PageObjects, text: PageText, strokes: list[ndarray]) -> ndarray:
    """Reports which of `text.glyph_indices` a rule strikes. `strokes` has the points of each annotation's lines."""
    parts = [*_list_rule_boxes(objects), *((len(objects.handles), _enclose_points(points)) for points in strokes)]
    rules, upright_boxes = _list_rules(parts, len(strokes), text)
    return _select_crossed_glyphs(objects, text, rules + _list_rendered_rules(page, objects, text), upright_boxes)


def select_strike_formatted_glyphs(objects: PageObjects, text: PageText) -> ndarray:
    """Reports which of `text.glyph_indices` have strike formatting in a PDF file that LibreOffice has exported.

    LibreOffice translates the origin to the text for such a rule, and uses page coordinates for shapes and borders.
    """
    matrices = read_for_each(raw.FPDFPageObj_GetMatrix, "f4", 6, objects.handles)
    is_formatting = (objects.kinds == raw.FPDF_PAGEOBJ_PATH) & matrices[:, 4:].any(axis=1)
    parts = [(index, box) for index, box in _list_rule_boxes(objects) if is_formatting[index]]
    return _select_crossed_glyphs(objects, text, *_list_rules(parts, 0, text))


def _select_crossed_glyphs(objects: PageObjects, text: PageText, rules: list[Rule], upright_boxes: ndarray) -> ndarray:
    is_struck = numpy.zeros(len(text.glyph_indices), bool)
    if not rules:
        return is_struck
    boxes, (baselines, sizes) = rotate_boxes(text.glyph_boxes, text.direction), text.font_metrics
    centers, find_owners = (boxes[:, 0] + boxes[:, 2]) / 2, functools.cache(lambda: objects.find_owners(text))
    select_clipped = functools.cache(lambda: numpy.append(objects.select_clipped() & ~objects.is_in_form, False))
    read_advances = functools.cache(lambda: rotate_boxes(text.read_line_boxes(text.glyph_indices), text.direction))
    read_text_boxes = functools.cache(lambda: rotate_boxes(objects.boxes[objects.is_text], text.direction))
    lower_limits = baselines + MINIMUM_STRIKE_ELEVATION * sizes
    # A large operator or bracket of a formula hangs from its baseline, which can be just below a fraction bar.
    is_above_baseline = boxes[:, 3] > baselines + MINIMUM_GLYPH_ELEVATION * sizes
    is_confirmed = numpy.zeros_like(is_struck)
    for rule in rules:
        is_annotation = rule.object_index == len(objects.handles)
        upper_limits = baselines + (MAXIMUM_ANNOTATION_ELEVATION if is_annotation else MAXIMUM_STRIKE_ELEVATION) * sizes
        is_spanned = (rule.left <= centers) & (centers <= rule.right)
        if rule.dash_gap:  # The text can end anywhere in the gap after the last dash.
            lefts, _, rights, _ = read_advances().T
            is_reached = lefts < rule.right - MAXIMUM_DOT_OVERHANG
            is_reached |= (rights < rule.right + rule.dash_gap + MAXIMUM_DOT_OVERHANG) & text.is_alphanumeric
            is_spanned |= (rule.left <= centers) & is_reached
        is_crossed = is_spanned & (lower_limits < rule.middle) & (rule.middle < upper_limits)
        if not (is_crossed & is_above_baseline).any():
            continue
        size, baseline = numpy.median(sizes[is_crossed]), numpy.median(baselines[is_crossed])
        if rule.height >= max(THIN_RULE_HEIGHT, MAXIMUM_RULE_SHARE * size):
            continue
        is_in_line = is_spanned & (abs(baselines - baseline) < MAXIMUM_SCRIPT_OFFSET * numpy.maximum(size, sizes))
        is_in_line &= (sizes > MINIMUM_SCRIPT_SIZE * size) & (size > MINIMUM_SCRIPT_SIZE * sizes)
        # An underline crosses a subscript, and continues under the larger glyph before or after it.
        neighbors = (is_crossed.nonzero()[0][[0, -1]] + [-1, 1]).clip(0, len(sizes) - 1)
        is_underlined = is_in_line[neighbors] & (baselines[neighbors] > rule.middle)
        if (is_underlined & (size < MAXIMUM_SCRIPT_SIZE * sizes[neighbors])).any():
            continue
        line_boxes = read_text_boxes()
        line_boxes = line_boxes[has_overlap(line_boxes, (rule.left, baseline - 0.1, rule.right, rule.middle))]
        line_boxes = line_boxes[line_boxes[:, 3] - line_boxes[:, 1] < MAXIMUM_LINE_HEIGHT * size]
        line_boxes, owners = numpy.vstack([boxes[is_crossed], line_boxes]), find_owners()[is_crossed]
        # A rule with the clipping path of its text is displayed wherever that text is.
        is_clipped = select_clipped()[rule.object_index] and not objects.shares_clipping_path(
            rule.object_index, owners[0]
        )
        if is_annotation or _fits_text(rule, line_boxes, owners, is_clipped, upright_boxes):
            is_crossed |= is_in_line & ((baselines < rule.middle) | (sizes < MAXIMUM_SCRIPT_SIZE * size))
            is_struck |= is_crossed
            # A rule that is drawn between two text objects belongs to the first one.
            is_next_text = (centers > rule.right) & (find_owners() > rule.object_index)
            is_confirmed |= is_crossed & ~(is_next_text & (owners.min() < rule.object_index))
    if (is_unconfirmed := is_struck & ~is_confirmed).any():
        is_struck &= ~(is_unconfirmed & _select_glyphs_before_unstruck_text(text, find_owners(), is_struck))
    return is_struck


def _select_glyphs_before_unstruck_text(text: PageText, owners: ndarray, is_struck: ndarray) -> ndarray:
    """Reports which glyphs precede an unstruck letter or digit of the same word and the same object in `owners`."""
    is_continuation = ~text.is_boundary[:-1] & text.is_alphanumeric & ~is_struck
    return numpy.append(is_continuation[1:] & (owners[1:] == owners[:-1]), False)


def _fits_text(rule: Rule, text_boxes: ndarray, owners: ndarray, is_clipped: bool, upright_boxes: ndarray) -> bool:
    """Reports whether `rule` belongs to the text that it crosses. `text_boxes` include the spaces of that text.

    A rule that is drawn after the text objects `owners` may continue over tabs. The rule of a form precedes the text
    that is typed on it. A border joins two of `upright_boxes`, or extends far beyond both ends of the text and is
    wide or joined. A clipped rule may not be displayed, such as the underline of a line that overflows into the next
    cell. Its displayed part is tested as a rendered rule, which must end with the text.
    """
    left, right = text_boxes[:, 0].min(), text_boxes[:, 2].max()
    shorter_overhang, longer_overhang = sorted((float(left - rule.left), float(rule.right - right)))
    if longer_overhang <= MAXIMUM_OVERHANG:
        is_background = rule.object_index < owners.min() and not rule.is_rendered
        return not is_background or (not is_clipped and rule.right - rule.left > MINIMUM_BACKGROUND_RULE_WIDTH)
    if rule.is_rendered:
        return False
    is_attached = shorter_overhang <= MAXIMUM_OVERHANG or shorter_overhang + longer_overhang <= right - left
    is_attached |= (not rule.is_joined or rule.dash_gap > 0) and rule.right - rule.left < MINIMUM_TABLE_RULE_WIDTH
    ends = numpy.array([[rule.left, rule.middle] * 2, [rule.right, rule.middle] * 2]) + OUTWARD
    is_border = all(has_overlap(upright_boxes, end).any() for end in ends)
    return bool(rule.object_index > owners.max()) and is_attached and not is_clipped and not is_border


def _list_rules(parts: list[tuple[int, ndarray]], stroke_count: int, text: PageText) -> tuple[list[Rule], ndarray]:
    """Returns the rules, and the boxes of the lines at right angles to them.

    `parts` has object indices and boxes, and ends with `stroke_count` strokes of annotations. The parts of a rule,
    which a producer draws separately for each font, tab, cell or dot, are joined. The rule of each cell is also
    returned, because the joined rule of a row can look like a border.
    """
    boxes = rotate_boxes(numpy.array([box for _, box in parts]).reshape(-1, 4), text.direction)
    lefts, bottoms, rights, tops = boxes.T
    middles, heights = (bottoms + tops) / 2, tops - bottoms
    heights[len(parts) - stroke_count :] /= 2  # A hand wavers.
    is_part = (heights < THIN_RULE_HEIGHT) | ((rights - lefts > 2 * heights) & (heights < MAXIMUM_RULE_HEIGHT))
    columns = lefts, rights, middles.round(1), heights, numpy.array([index for index, _ in parts])
    order = numpy.lexsort((lefts, columns[2]))
    rules: list[Rule] = []
    cell_rules: list[Rule] = []
    is_dash = False
    for part in map(Rule, *(column[order[is_part[order]]].tolist() for column in columns)):
        last = rules[-1] if rules else None
        follows_dash, is_dash = is_dash, part.right - part.left <= MAXIMUM_DASH_WIDTH
        is_adjacent = last and last.middle == part.middle and part.left - last.right <= MAXIMUM_DASH_GAP
        is_next_cell = last and part.left - last.right > MAXIMUM_RULE_GAP and not (is_dash and follows_dash)
        if last and is_adjacent and is_next_cell:
            is_adjacent = not (is_dash or follows_dash or _has_glyph_between(text, last, part))
        if last and is_adjacent and max(last.height, part.height) < THIN_RULE_HEIGHT:
            rules[-1] = _extend_rule(last, part)
            cell_rules.append(part if is_next_cell else _extend_rule(cell_rules.pop(), part))
        else:
            rules.append(part)
            cell_rules.append(part)
    rules += cell_rules
    # The last dash can reach a glyph that is drawn later, which would make the whole strike a form's rule.
    rules = list(dict.fromkeys(rules + [rule._replace(dash_gap=0) for rule in rules if rule.dash_gap]))
    rules = [rule for rule in rules if rule.right - rule.left > max(MINIMUM_RULE_WIDTH, rule.height)]
    return rules, boxes[(rights - lefts < THIN_RULE_HEIGHT) & (heights > THIN_RULE_HEIGHT)]


def _extend_rule(rule: Rule, part: Rule) -> Rule:
    dash_gap = max(0, part.left - rule.right) if part.right - part.left <= MAXIMUM_DASH_WIDTH else 0
    right, object_index = max(rule.right, part.right), max(rule.object_index, part.object_index)
    return rule._replace(right=right, object_index=object_index, dash_gap=dash_gap, is_joined=True)


def _list_rendered_rules(page: PdfPage, objects: PageObjects, text: PageText) -> list[Rule]:
    """Renders each decoration that has the extent of a part of a line, and returns the rules that they display."""
    is_decoration, is_pattern = _select_decorations(objects)
    if not is_decoration.any():
        return []
    glyph_boxes, (baselines, sizes) = rotate_boxes(text.glyph_boxes, text.direction), text.font_metrics
    centers = (glyph_boxes[:, 0] + glyph_boxes[:, 2]) / 2
    bottoms, tops = baselines + MINIMUM_STRIKE_ELEVATION * sizes, baselines + MAXIMUM_STRIKE_ELEVATION * sizes
    strike_zones = numpy.array([centers, bottoms, centers, tops]).T
    candidates = []
    for index, box in zip(is_decoration.nonzero()[0].tolist(), objects.read_boxes(is_decoration), strict=True):
        if not has_overlap(strike_zones, rotate_boxes(box, text.direction)).any():
            continue
        if _is_diagonal_line(objects, index):
            continue
        limits = numpy.array([box, objects.compute_clipping_box(index), page.get_bbox()]) * OUTWARD
        left, bottom, right, top = area = rotate_boxes(limits.min(axis=0) * OUTWARD, text.direction)
        if (is_crossed := has_overlap(strike_zones, area)).any():
            size = float(numpy.median(sizes[is_crossed]))
            fits_line = 0 < right - left < MAXIMUM_LINE_WIDTH * size and 0 < top - bottom < MAXIMUM_LINE_HEIGHT * size
            if fits_line and size > MAXIMUM_TINY_POINTS:
                candidates.append((index, area, size))
    if not candidates:
        return []
    # A decoration beyond the limit may be a strike, so the text that it fits is left out and reported.
    rendered_count = MAXIMUM_OBJECT_VISIT_COUNT // len(objects.handles)
    rules = [
        Rule(left, right, (bottom + top) / 2, 0, index, is_rendered=True)
        for index, (left, bottom, right, top), _ in candidates[rendered_count:]
    ]
    call_for_each(raw.FPDFPageObj_SetIsActive, objects.handles, itertools.repeat(False))
    for index, area, size in candidates[:rendered_count]:
        call_for_each(raw.FPDFPageObj_SetIsActive, [objects.handles[index]], [True])
        pixels = _render_area(page, area, text.direction, FONT_SIZE_PIXELS / size)
        call_for_each(raw.FPDFPageObj_SetIsActive, [objects.handles[index]], [False])
        if rule := _measure_rule(pixels, area, size, index, is_pattern[index]):
            rules.append(rule)
    call_for_each(raw.FPDFPageObj_SetIsActive, objects.handles, (~objects.is_text).tolist())
    rules = [rule for rule in rules if not rule.is_band or _obscures_text(page, text, rule, strike_zones)]
    call_for_each(raw.FPDFPageObj_SetIsActive, objects.handles, itertools.repeat(True))
    return rules


def _obscures_text(page: PdfPage, text: PageText, band: Rule, strike_zones: ndarray) -> bool:
    """Reports whether `band` is above the baseline, and its luma is closer to the text's than to the background's.

    The text objects of `page` must be inactive. `strike_zones` has a box for each of `text.glyph_indices`.
    """
    if not (is_crossed := has_overlap(strike_zones, (band.left, band.middle, band.right, band.middle))).any():
        return False
    baseline, size = (float(numpy.median(values[is_crossed])) for values in text.font_metrics)
    if band.middle - band.height / 2 < baseline + MINIMUM_BAND_ELEVATION * size or size <= band.height:
        return False
    area = numpy.array([band.left, band.middle, band.right, band.middle + band.height])
    pixels = _render_area(page, area, text.direction, FONT_SIZE_PIXELS / size)[[0, -1]]
    lumas = 255 - (255 - pixels[..., 2::-1]) @ LUMA_WEIGHTS * pixels[..., 3] / 255
    background_luma, band_luma = numpy.median(lumas, axis=1)
    colors = read_for_each(raw.FPDFText_GetFillColor, "u4", 4, *text.create_arguments(text.glyph_indices[is_crossed]))
    text_contrast = abs(band_luma - numpy.median(colors[:, :3] @ LUMA_WEIGHTS))
    return bool(abs(band_luma - background_luma) > max(MAXIMUM_HIGHLIGHT_CONTRAST, text_contrast))


def _is_diagonal_line(objects: PageObjects, index: int) -> bool:
    """Reports whether an object is one oblique segment. A hatched area has thousands, which are slow to render."""
    handle = objects.handles[index]
    if call_for_each(raw.FPDFPath_CountSegments, [handle])[0] != 2:
        return False
    segments = create_handles(call_for_each(raw.FPDFPath_GetPathSegment, [handle] * 2, range(2)))
    start, end = read_for_each(raw.FPDFPathSegment_GetPoint, "f4", 2, segments)
    extents = abs((end - start) @ objects.compute_matrix(index)[:2])
    return bool(extents.min() > MAXIMUM_RULE_SLOPE * extents.max())


def _select_decorations(objects: PageObjects) -> tuple[ndarray, ndarray]:
    """Reports which objects can display a rule that differs from their box, and which may be patterned rectangles."""
    is_decoration, is_path = ~objects.is_text, objects.kinds == raw.FPDF_PAGEOBJ_PATH
    is_pattern = numpy.zeros_like(is_path)
    if handles := objects.select_handles(is_path):
        colors = read_for_each(raw.FPDFPageObj_GetFillColor, "u4", 4, handles)[:, :3]
        is_filled = read_for_each(raw.FPDFPath_GetDrawMode, "i4", 2, handles)[:, 0] != 0
        is_curve = numpy.array(call_for_each(raw.FPDFPath_CountSegments, handles)) > RECTANGLE_SEGMENT_COUNT
        is_pattern[is_path] = is_filled & ~is_curve & numpy.isin(colors, PATTERN_LEVELS).all(axis=1)
        is_decoration[is_path] = is_curve & ~is_filled
        is_decoration |= is_path & (is_pattern | objects.select_clipped() | objects.is_in_form)
    return is_decoration, is_pattern


def _render_area(page: PdfPage, area: ndarray, direction: complex, scale: float) -> ndarray:
    """Returns the colors and the opacity as [row, column, channel], from the top left corner of `area`.

    `page` must be rotated so that `direction` points to the right, and `area` is a result of rotate_boxes.
    """
    page_left, _, _, page_top = rotate_boxes(numpy.array(page.get_bbox()), direction)
    width, height = numpy.ceil((area[2:] - area[:2]) * scale).astype(int).tolist()
    bitmap = PdfBitmap.new_native(width, height, raw.FPDFBitmap_BGRA)
    matrix = raw.FS_MATRIX(scale, 0, 0, scale, (page_left - area[0]) * scale, (area[3] - page_top) * scale)
    raw.FPDF_RenderPageBitmapWithMatrix(bitmap, page, matrix, raw.FS_RECTF(0, 0, width, height), 0)
    return bitmap.to_numpy().copy()


def _measure_rule(pixels: ndarray, area: ndarray, font_size: float, object_index: int, is_pattern: bool) -> Rule | None:
    """Returns the straight, dashed or wavy line that `pixels`, a result of _render_area, display on a plain color."""
    scale, maximum_height = FONT_SIZE_PIXELS / font_size, MAXIMUM_RULE_SHARE * FONT_SIZE_PIXELS
    has_background, width = len(pixels) > maximum_height, pixels.shape[1]
    if has_background and (pixels[1:-1] == pixels[1]).all():
        return None
    pixels = pixels.astype(numpy.float32)
    pixels[..., :3] *= pixels[..., 3:] / 255
    edges = pixels[[1, -2], width // 3 : width - width // 3] if has_background else numpy.zeros((1, 1, 4))
    background = numpy.quantile(edges, 0.5, axis=(0, 1), method="lower")
    contrasts = abs(pixels - background).max(axis=2)
    contrasts *= (pixels - background)[..., 3] > -MINIMUM_CONTRAST  # Edges and round corners are more transparent.
    is_ink = contrasts >= MINIMUM_CONTRAST
    (rows,), (columns,) = is_ink.any(axis=1).nonzero(), is_ink.any(axis=0).nonzero()
    if len(columns) <= MINIMUM_INKED_SHARE * is_ink.shape[1]:
        return None
    tops, bottoms = is_ink[:, columns].argmax(axis=0), len(is_ink) - is_ink[::-1, columns].argmax(axis=0)
    middle, thickness = (rows[0] + rows[-1] + 1) / 2, numpy.median(bottoms - tops)
    crossing_count = numpy.diff((tops + bottoms) / 2 > middle).sum()
    is_wave = crossing_count >= (1 if is_pattern else MINIMUM_WAVE_CROSSING_COUNT) and len(columns) > numpy.ptp(columns)
    if numpy.ptp(rows) >= (FONT_SIZE_PIXELS if is_wave else maximum_height):
        return None
    # Only the center of a smooth gradient has the contrast of ink.
    row_contrasts = numpy.median(contrasts[:, columns], axis=1)
    height = max(0 if is_pattern else numpy.ptp(rows), (row_contrasts > row_contrasts[rows].max() / 2).sum() - 1)
    is_band = not is_wave and crossing_count < MINIMUM_WAVE_CROSSING_COUNT and height >= MAXIMUM_BAND_PIXELS
    if is_band and (height > thickness or numpy.ptp(row_contrasts[rows[0] + 1 : rows[-1]]) >= MINIMUM_CONTRAST):
        return None  # The band is oblique, or has no uniform color.
    if is_wave:  # The vertical extent of a slope exceeds the width of the line.
        thickness = numpy.quantile(bottoms - tops, WAVE_CREST_SHARE)
    if thickness >= min(maximum_height, numpy.ptp(columns)):
        return None
    left, right = area[0] + columns[0] / scale, area[0] + (columns[-1] + 1) / scale
    rule = Rule(left, right, area[3] - middle / scale, thickness / scale, object_index)
    return rule._replace(is_rendered=True, is_band=is_band)


def _has_glyph_between(text: PageText, first: Rule, second: Rule) -> bool:
    lefts, bottoms, rights, tops = rotate_boxes(text.glyph_boxes, text.direction).T
    centers, distances = (lefts + rights) / 2, numpy.maximum(bottoms - first.middle, first.middle - tops)
    return bool(((first.right < centers) & (centers < second.left) & (distances < MAXIMUM_GLYPH_DISTANCE)).any())


def list_annotation_strokes(annotation: raw.FPDF_ANNOTATION) -> Iterator[ndarray]:
    """Yields the points of each stroke of a pen or line annotation, unless it is hidden or a highlight."""
    if raw.FPDFAnnot_GetFlags(annotation) & (raw.FPDF_ANNOT_FLAG_HIDDEN | raw.FPDF_ANNOT_FLAG_NOVIEW):
        return
    if _is_highlight(annotation):
        return
    if raw.FPDFAnnot_GetLine(annotation, start := raw.FS_POINTF(), end := raw.FS_POINTF()):
        yield numpy.array([[start.x, start.y], [end.x, end.y]])
    for index in range(raw.FPDFAnnot_GetInkListCount(annotation)):
        if count := raw.FPDFAnnot_GetInkListPath(annotation, index, None, 0):
            raw.FPDFAnnot_GetInkListPath(annotation, index, points := (raw.FS_POINTF * count)(), count)
            yield numpy.frombuffer(points, numpy.float32).reshape(-1, 2)


def _is_highlight(annotation: raw.FPDF_ANNOTATION) -> bool:
    """Reports whether `annotation` is a pen annotation that a freehand highlighter has drawn."""
    if raw.FPDFAnnot_GetSubtype(annotation) != raw.FPDF_ANNOT_INK:
        return False
    if get_annotation_name(annotation, b"IT") == "InkHighlight":
        return True
    handles = [raw.FPDFAnnot_GetObject(annotation, index) for index in range(raw.FPDFAnnot_GetObjectCount(annotation))]
    return bool(handles) and all(map(_is_highlighter_stroke, handles))


def _is_highlighter_stroke(handle: raw.FPDF_PAGEOBJECT) -> bool:
    raw.FPDFPageObj_GetStrokeWidth(handle, width := ctypes.c_float())
    raw.FPDFPageObj_GetMatrix(handle, matrix := raw.FS_MATRIX())
    is_wide = width.value * abs(complex(matrix.a, matrix.b)) >= MINIMUM_HIGHLIGHTER_WIDTH
    return is_wide and bool(raw.FPDFPageObj_HasTransparency(handle))


def _list_rule_boxes(objects: PageObjects) -> Iterator[tuple[int, ndarray]]:
    """Yields the object index and the box of each image and of each part of a path."""
    is_image = objects.kinds == raw.FPDF_PAGEOBJ_IMAGE
    yield from zip(is_image.nonzero()[0].tolist(), objects.read_boxes(is_image), strict=True)
    is_path = objects.kinds == raw.FPDF_PAGEOBJ_PATH
    handles, boxes = objects.select_handles(is_path), objects.read_boxes(is_path)
    counts = call_for_each(raw.FPDFPath_CountSegments, handles)
    for index, handle, box, count in zip(is_path.nonzero()[0].tolist(), handles, boxes, counts, strict=True):
        sizes = sorted((box[2:] - box[:2]).tolist())
        if sizes[0] < THIN_RULE_HEIGHT:
            yield index, box
        elif sizes[1] > 2 * THIN_RULE_HEIGHT and 1 < count <= MAXIMUM_SEGMENT_COUNT:
            # The box of a stroke has twice its width, and that of a path includes the gaps between its parts.
            segments = create_handles(call_for_each(raw.FPDFPath_GetPathSegment, [handle] * count, range(count)))
            kinds = numpy.array(call_for_each(raw.FPDFPathSegment_GetType, segments))
            is_filled, is_stroked = read_for_each(raw.FPDFPath_GetDrawMode, "i4", 2, [handle])[0]
            points, matrix = (
                read_for_each(raw.FPDFPathSegment_GetPoint, "f4", 2, segments),
                objects.compute_matrix(index),
            )
            is_curved = raw.FPDF_SEGMENT_BEZIERTO in kinds  # The parts of outlined glyphs are no rules.
            if (is_filled and is_curved) or not numpy.isfinite([*points, *matrix]).all():
                yield index, box
                continue
            points, is_start = points @ matrix[:2] + matrix[2], kinds == raw.FPDF_SEGMENT_MOVETO
            width = is_stroked and read_for_each(raw.FPDFPageObj_GetStrokeWidth, "f4", 1, [handle])[0, 0]
            for part in numpy.split(points, is_start[1:].nonzero()[0] + 1):
                if is_curved and numpy.ptp(part, axis=0).max() < 2 * MAXIMUM_OVERHANG:
                    continue
                yield index, _enclose_points(part, width * abs(matrix[:2]).max() / 2)


def _enclose_points(points: ndarray, margin: float = 0) -> ndarray:
    return numpy.hstack([points.min(axis=0) - margin, points.max(axis=0) + margin])
