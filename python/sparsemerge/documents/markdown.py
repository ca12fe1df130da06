"""Reads the source of a Markdown file, in which comments, strikes and hidden elements are doubtful."""

import re

from sparsemerge.documents.extraction import Doubt, Extraction

# Each alternative matches the start of a comment, a strike, or an element that may hide its content.
HIDING_MARKUP = re.compile(
    r"(?i)<!--|\]:\s*(#|<>)(\s|$)|(?<!~)~~[^~\s]|<(del|s|strike|script|style|template)[\s/>]"
    r"""|<\w([^<>"']|"[^"<]*"|'[^'<]*')*?(["'][^"'<]*?)?(hidden|display\s*:\s*none|line-through)"""
)


def extract_markdown_text(source: str) -> Extraction:
    """The doubt concerns the whole text, because such markup can extend over any number of lines."""
    return Extraction(source, doubts=(Doubt("markup"),) * bool(HIDING_MARKUP.search(source)))
