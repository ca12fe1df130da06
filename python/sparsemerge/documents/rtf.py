"""Rewrites the numbers of an RTF file, and finds the markup that LibreOffice imports wrongly."""

import re

# RTF stores each displayed number as a label. Without these control words it is text, and is not counted again.
LIST_WORD = re.compile(rb"(?<!\\)\\(listtext|ls\d+)\b ?")
# LibreOffice loses the deletion of a field, a move or an insertion, draws an insertion in its author's color, and
# ignores a nearly solid shading pattern and the highlight of macOS.
DOUBTFUL_WORD = re.compile(rb"\\(deleted|revised|mv[ft])(?![a-z])|\\(chshdng|shading)(8[5-9]|9\d|100)\d\d|\\cb[1-9]")


def prepare_rtf(content: bytes) -> bytes:
    """Returns `content` with numbers that LibreOffice keeps."""
    if rb"\listtext" in content:
        content = LIST_WORD.sub(b"{}", content)
    # LibreOffice keeps an unknown field, but turns each kind of AUTONUM into SEQ AutoNr.
    return re.sub(rb"AUTONUM(?=LGL|OUT)", b"_AUTONUM", content)
