"""Selects the HTML pages whose visible text depends on their layout, and prints them with Chromium."""

import re
import secrets
from pathlib import Path

import lxml.html
from lxml.html import HtmlElement, builder

from sparsemerge.documents.renderers import print_with_chromium

# A hanging indent or a superscript has a smaller offset.
LARGE_LENGTH = r"(?<![\d.])(\d{3,}[\d.]*p[xt]|\d{2,}[\d.]*(r?em|%|v[wh]|in|cm))"
# These may clip, shrink or displace the text of their element, or change its background.
LAYOUT_DECLARATION = re.compile(
    r"(-webkit-)?(clip|clip-path|mask|mask-image|filter|transform|translate|scale|rotate|zoom):(?!none|auto|1$)"
    r"|overflow(-x)?:(hidden|clip)|(max-)?(width|height):0|(font-size|opacity):.*\(|color:(?!rgb|hsl).*\("
    r"|background(-image)?:(?!rgb|hsl).*\("
    rf"|(left|right|top|bottom|inset|text-indent|margin)[\w-]*:(.*(-{LARGE_LENGTH}|(?<![\d.])\d{{4}}|\d{{3}}[%v])|.*\()"
)
# The width equals that of the window in renderers.py.
PRINT_STYLE = """
@page { size: 1280px 1600px !important; margin: 0 !important }
* { print-color-adjust: exact !important; font-variant-ligatures: none !important; transition: none !important;
    animation-duration: 0s !important; animation-delay: 0s !important }"""


def depends_on_layout(element: HtmlElement, style: dict[str, str]) -> bool:
    """Reports whether `style` may add text, or conceal that of `element` or of others."""
    if style.get("position") in ("absolute", "fixed") or "generated-content" in style:
        return True
    declarations = (f"{name}:{value}" for name, value in style.items())
    return any(map(LAYOUT_DECLARATION.match, declarations)) and bool(element.text_content().strip())


def print_page(root: HtmlElement, doctype: str, path: Path | None) -> bytes:
    """Returns the page as PDF. It may load local styles, fonts and images, and only print_layout.js runs."""
    lxml.etree.strip_elements(root, "script", "meta", "base", "noscript", "iframe", with_tail=False)
    lxml.etree.strip_attributes(root, "alt", "title", "placeholder")  # A blocked image would display the first two.
    nonce = secrets.token_hex()
    policy = f"default-src 'none'; script-src 'nonce-{nonce}'; style-src file: data: 'unsafe-inline'"
    root[:0] = [
        builder.META(
            {"http-equiv": "Content-Security-Policy"}, content=f"{policy}; img-src file: data:; font-src file: data:"
        ),
        builder.BASE(href=path.absolute().as_uri() if path else "about:blank"),
        builder.STYLE(PRINT_STYLE),
        builder.SCRIPT(Path(__file__).with_name("print_layout.js").read_text(), nonce=nonce),
    ]
    return print_with_chromium(doctype + lxml.html.tostring(root, encoding="unicode"))
