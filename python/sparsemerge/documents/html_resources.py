"""Copies the local style sheets of a web page into it, so that Chromium needs no access to the file system.

No other linked file is read. A style sheet may be excluded, or outside the data directory, so it must add no words.
"""

import contextlib
import hashlib
import re
import urllib.parse
from pathlib import Path
from typing import NamedTuple

import tinycss2
from lxml.html import HtmlElement
from tinycss2.bytes import decode_stylesheet_bytes

# Of all style sheets of one page.
MAXIMUM_EMBEDDED_BYTES = 64 << 20
# The style sheets of these services only define fonts. The last form is that of an export from Google Docs.
FONT_SERVICE_URL = re.compile(
    r"\s*(https?:|file:)?//(fonts\.(googleapis\.com|bunny\.net)/|use\.typekit\.net/|[\w.]+/fonts/css\?kit=)"
)
IMPORT_RULE = re.compile(rf"(?i)@import(?!\s*(url\(\s*)?\W?{FONT_SERVICE_URL.pattern})")
# An SVG image, or a string with a word in a property or descriptor whose strings are displayed.
GENERATED_TEXT = re.compile(
    r"(?i)data:[^,]{0,99}xml|(--|content|quotes|list-style|text-(overflow|emphasis)|hyphenate|symbols|prefix|suffix|pad"
    r'|negative)[\w-]*+\s*:(?:[^;}"]|"[^\w"]*")*+"[^\w"]*\w'
)


class StyleSheets(NamedTuple):
    """`paths` are the linked local files, including the missing ones, and `digest` identifies their content."""

    paths: tuple[Path, ...]
    digest: bytes
    is_doubtful: bool


def embed_style_sheets(root: HtmlElement, page_path: Path | None, base_reference: str) -> StyleSheets:
    """Turns each `link` into a `style` element. `base_reference` is the `href` of the page's `base` element, or ""."""
    page_url = page_path.absolute().as_uri() if page_path else "about:blank"
    paths, digest, remaining_bytes, is_doubtful = set[Path](), hashlib.sha256(), MAXIMUM_EMBEDDED_BYTES, False
    for link in list(root.iter("link")):
        relations, reference, content = link.get("rel", "").lower().split(), link.get("href", ""), None
        if "stylesheet" not in relations or "alternate" in relations or link.get("disabled") is not None:
            continue
        if link.get("media") == "print" or FONT_SERVICE_URL.match(reference):
            continue
        with contextlib.suppress(OSError, ValueError):
            paths.add(path := _get_local_path(page_url, base_reference, reference))
            content = path.read_bytes() if path.is_file() and path.stat().st_size <= remaining_bytes else None
        remaining_bytes -= len(content or b"")
        digest.update(hashlib.sha256(content or b"").digest())
        source = _normalize_css(decode_stylesheet_bytes(content or b"")[0])
        is_doubtful |= content is None or bool(GENERATED_TEXT.search(source))
        link.tag, link.text = "style", source.replace("</", r"<\/")
    is_doubtful |= any(IMPORT_RULE.search(_normalize_css(sheet.text or "")) for sheet in root.iter("style"))
    return StyleSheets(tuple(sorted(paths)), digest.digest(), is_doubtful)


def _normalize_css(source: str) -> str:
    """Removes comments and needless escapes, and encloses each string in double quotes."""
    return str(tinycss2.serialize(tinycss2.parse_component_value_list(source, skip_comments=True)))


def _get_local_path(url: str, *references: str) -> Path:
    """Raises ValueError unless `references`, each relative to the previous one, lead to a local file."""
    for reference in references:
        url = urllib.parse.urljoin(url, reference.strip().replace("\\", "/"))
    if (parts := urllib.parse.urlsplit(url)).scheme != "file" or parts.netloc not in ("", "localhost"):
        raise ValueError(f"{url} is not a local file")
    return Path(urllib.parse.unquote(parts.path, errors="surrogateescape"))
