"""Removes a firm's listed terms, and optionally names and amounts, from contracts before they enter the corpus."""

from sparsemerge.redaction.redactor import Redactor
from sparsemerge.redaction.settings import (
    add_redaction_arguments,
    is_redaction_line,
    list_redaction_lines,
    load_redactor,
)

__all__ = ["Redactor", "add_redaction_arguments", "is_redaction_line", "list_redaction_lines", "load_redactor"]
