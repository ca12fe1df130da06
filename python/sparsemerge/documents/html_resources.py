"""Embeds the local files that a web page links, so that Chromium needs no access to the file system.

A linked file may be excluded, or outside the data directory. It can therefore change which of the page's own text is
visible, but adds none: SVG images are not loaded, and the words that a linked style sheet generates are replaced.
"""

import base64
import hashlib
import re
import urllib.parse
from pathlib import Path
from typing import Any

import tinycss2
from lxml.html import HtmlElement
from tinycss2.bytes import decode_stylesheet_bytes
from tinycss2.serializer import serialize_string_value

# Of all files of one page. A file counts once per reference.
MAXIMUM_EMBEDDED_BYTES = 64 << 20
REMOTE_URL = re.compile(r"(?i)\s*(https?:|ftp:|//)")
# The style sheets of these services only define fonts. The last form is that of an export from Google Docs.
FONT_SERVICE_URL = re.compile(
    r"\s*(https?:|file:)?//(fonts\.(googleapis\.com|bunny\.net)/|use\.typekit\.net/|[\w.]+/fonts/css\?kit=)"
)
# It replaces each word that a linked style sheet generates.
OMITTED_WORD = "¤¤"
# The strings of these properties and descriptors are displayed.
TEXT_PROPERTY = re.compile(
    r"--|content|quotes|list-style|text-(overflow|emphasis)|hyphenate|.*symbols|prefix|suffix|pad$|negative"
)
# Chromium ignores this declaration of Word.
WORD_HIDING_DECLARATION = re.compile(r"(?i)mso-hide\s*:\s*all(\s*!\s*important)?")


def list_style_links(root: HtmlElement, is_remote: bool = False) -> list[HtmlElement]:
    """Returns the `link` elements that apply a local style sheet, or else a remote one."""
    return [
        link
        for link in root.iter("link")
        if {"stylesheet"} == {"stylesheet", "alternate"}.intersection(link.get("rel", "").lower().split())
        and link.get("disabled") is None
        and bool(REMOTE_URL.match(link.get("href", ""))) == is_remote
    ]


class ResourceEmbedder:
    """Rewrites one page, whose file is `page_path`. `paths` are the linked files, including the missing ones.

    `digest` identifies their content, and `missing_sheets` has the URL of each style sheet that is remote or absent.
    """

    def __init__(self, page_path: Path | None) -> None:
        self._page_url = page_path.absolute().as_uri() if page_path else "about:blank"
        self._remaining_bytes = MAXIMUM_EMBEDDED_BYTES
        self.paths: set[Path] = set()
        self.digest, self.missing_sheets = hashlib.sha256(), list[str]()

    def embed_resources(self, root: HtmlElement, base_reference: str) -> None:
        """Replaces links by data URLs. `base_reference` is the `href` of the page's `base` element, or ""."""
        base_url = _join_url(self._page_url, base_reference)
        for element in root.iter("*"):
            if element.tag == "style":
                element.text = self._rewrite_css(element.text or "", base_url).replace("</", r"<\/")
            if style := element.get("style"):
                element.set("style", self._rewrite_css(style, base_url))
            for name in {"src", "background"}.intersection(element.attrib):
                element.set(name, self._embed_image(element.get(name), base_url))
            element.attrib.pop("srcset", None)
        for link in list_style_links(root):
            link.set("href", self._embed_style_sheet(link.get("href", ""), base_url, ()))
            link.attrib.pop("integrity", None)

    def _read_file(self, url: str) -> bytes | None:
        """Returns None unless `url` is a readable local file."""
        if not url.lower().startswith("file:") or (parts := urllib.parse.urlsplit(url)).netloc not in ("", "localhost"):
            return None
        try:
            path = _match_letter_case(Path(urllib.parse.unquote(parts.path, errors="surrogateescape")))
            self.paths.add(path)
            if not path.is_file() or path.stat().st_size > self._remaining_bytes:
                return None
            content = path.read_bytes()
        except (OSError, ValueError):
            return None
        self._remaining_bytes -= len(content)
        self.digest.update(hashlib.sha256(content).digest())
        return content

    def _embed_image(self, reference: str, base_url: str, is_linked: bool = False) -> str:
        """Also embeds a font. Chromium detects these and raster formats by their content, but never SVG."""
        if reference.lower().startswith("data:"):
            return "data:," if is_linked and "xml" in reference.partition(",")[0].lower() else reference
        return _format_data_url("image/png", self._read_file(_join_url(base_url, reference)) or b"")

    def _embed_style_sheet(self, reference: str, base_url: str, importers: tuple[str, ...]) -> str:
        url = _join_url(base_url, reference)
        if url.startswith("data:") and not importers:
            return url
        if (content := b"" if url in importers else self._read_file(url)) is None:
            self.missing_sheets.append(url)
        source, _ = decode_stylesheet_bytes(content or b"")
        return _format_data_url("text/css;charset=utf-8", self._rewrite_css(source, url, (*importers, url)).encode())

    def _rewrite_css(self, source: str, url: str, importers: tuple[str, ...] = ()) -> str:
        """`importers` is empty for the page's own styles."""
        source = WORD_HIDING_DECLARATION.sub("display:none!important", source)
        return self._rewrite_tokens(tinycss2.parse_component_value_list(source, skip_comments=True), url, importers, "")

    def _rewrite_tokens(self, tokens: list[Any], url: str, importers: tuple[str, ...], name: str) -> str:
        """`name` is the property or at-rule to which `tokens` belong, or "" at the start of one."""
        parts = []
        for token in tokens:
            reference = _get_reference(token, name == "import")
            if token.type == "error":
                continue
            if reference is not None and name == "import":
                parts.append(f'url("{serialize_string_value(self._embed_style_sheet(reference, url, importers))}")')
            elif reference is not None and name != "namespace":
                parts.append(f'url("{serialize_string_value(self._embed_image(reference, url, bool(importers)))}")')
            elif token.type == "string" and importers and TEXT_PROPERTY.match(name):
                parts.append('"{}"'.format(serialize_string_value(re.sub(r"[^\W_]+", OMITTED_WORD, token.value))))
            elif token.type == "function":
                parts.append(
                    f"{token.name}({self._rewrite_tokens(token.arguments, url, importers, name or token.name)})"
                )
            elif token.type == "{} block":
                parts.append(f"{{{self._rewrite_tokens(token.content, url, importers, '')}}}")
            else:
                parts.append(token.serialize())
            if token == ";" or token.type == "{} block":
                name = ""
            elif not name and token.type in ("ident", "at-keyword"):
                name = token.lower_value
        return "".join(parts)


def _get_reference(token: Any, is_import: bool) -> str | None:
    if token.type == "function" and token.lower_name == "url":
        return next((item.value for item in token.arguments if item.type == "string"), "")
    return token.value if token.type == "url" or (is_import and token.type == "string") else None


def _join_url(base_url: str, reference: str) -> str:
    try:
        return urllib.parse.urljoin(base_url, reference.strip().replace("\\", "/"))
    except ValueError:
        return "about:blank"


def _format_data_url(media_type: str, content: bytes) -> str:
    return f"data:{media_type};base64,{base64.b64encode(content).decode()}"


def _match_letter_case(path: Path) -> Path:
    """Returns the file that `path` names on Windows and macOS."""
    if path.exists() or not (directory := _match_letter_case(path.parent)).is_dir():
        return path
    return next((item for item in sorted(directory.iterdir()) if item.name.lower() == path.name.lower()), path)
