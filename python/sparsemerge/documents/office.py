"""Reads Word, OpenDocument and RTF files with anydoc, which resolves styles, automatic numbers and tracked changes."""

from collections.abc import Iterator

import anydoc

from sparsemerge.documents.binary_word import prepare_binary_word
from sparsemerge.documents.covers import remove_covered_lines
from sparsemerge.documents.extraction import Extraction, describe_hidden_text, format_list_label
from sparsemerge.documents.hidden_text import remove_hidden_elements
from sparsemerge.documents.rtf import prepare_rtf

COMPOUND_FILE_SIGNATURE = b"\xd0\xcf\x11\xe0"


def extract_office_text(content: bytes) -> Extraction:
    """Returns the visible body, followed by its notes. The format is that of `content`, as it is for Word."""
    hidden_count, symbols = 0, dict[int, str]()
    if content.startswith(b"PK"):
        content, hidden_count = remove_hidden_elements(content)
    elif not content.startswith(COMPOUND_FILE_SIGNATURE):
        content = prepare_rtf(content)
    elif anydoc.format_from_bytes(content) == "doc":
        content, hidden_count, symbols = prepare_binary_word(content)
    document = anydoc.to_document(content)
    renderer = _TextRenderer()
    lines = list(renderer.render_blocks(document.blocks))
    for note in document.notes:
        lines += renderer.render_blocks(note.blocks if note.id in renderer.note_ids else [])
    lines, covered_count = remove_covered_lines([line.translate(symbols) for line in lines] if symbols else lines)
    if not lines and not covered_count and document.assets:
        return Extraction("", {"scanned": "it has images but no text; run OCR on it"})
    return Extraction("\n".join(lines), describe_hidden_text(hidden_count + covered_count + renderer.struck_count))


class _TextRenderer:
    """Converts anydoc's document model to lines. Its own Markdown has escapes and markup that no contract has."""

    def __init__(self) -> None:
        self.note_ids: set[str | None] = set()
        self.struck_count = 0

    def render_blocks(self, blocks: list[anydoc.Block]) -> Iterator[str]:
        for block in blocks:
            if item_list := block.list:
                yield from self._render_list(item_list)
            elif table := block.table:
                for row in table.grid:
                    cells = ["\n".join(self.render_blocks(slot.cell.blocks)) for slot in row if slot.cell]
                    if any(cells):
                        yield "\t".join(filter(None, cells))
            elif block.blocks:
                yield from self.render_blocks(block.blocks)
            elif text := (block.text or "".join(self._render_inlines(block.content or []))).strip():
                yield text

    def _render_list(self, item_list: anydoc.List) -> Iterator[str]:
        for number, item in enumerate(item_list.items, start=item_list.start):
            label = item.marker_label or format_list_label(item_list.marker, number)
            for block in item.blocks:
                if block.kind == "list":  # An item without text of its own only holds a deeper level.
                    label = ""
                for line in self.render_blocks([block]):
                    yield f"{label.strip()} {line}".lstrip()
                    label = ""

    def _render_inlines(self, inlines: list[anydoc.Inline]) -> Iterator[str]:
        for inline in inlines:
            if inline.style and inline.style.strike:
                self.struck_count += len(inline.text or "")
            elif inline.kind == "note_ref":
                self.note_ids.add(inline.note_id)
            elif inline.kind == "line_break":
                yield "\n"
            else:
                yield inline.text or "".join(self._render_inlines(inline.content or []))
