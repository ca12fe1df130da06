"""Reads the XML parts of a .docx or .odt file, which is a ZIP archive."""

import functools
import io
import posixpath
import zipfile
from collections.abc import Iterable

from lxml import etree

from sparsemerge.documents.extraction import LimitError

MAXIMUM_EXPANDED_BYTES = 512 << 20
WORD_NAMESPACE = "http://schemas.openxmlformats.org/wordprocessingml/2006/main"
STRICT_WORD_NAMESPACE = "http://purl.oclc.org/ooxml/wordprocessingml/main"
# The prefix of WordprocessingML's tags and attributes in lxml.
W = f"{{{WORD_NAMESPACE}}}"
compile_xpath = functools.partial(etree.XPath, namespaces={"w": WORD_NAMESPACE, "v": "urn:schemas-microsoft-com:vml"})


def get_value(element: etree._Element, path: str, default: str = "") -> str:
    """Returns the w:val attribute at `path`, such as "w:pPr/w:pStyle"."""
    child = element.find(path, {"w": WORD_NAMESPACE})
    return default if child is None else child.get(f"{W}val", default)


def remove_elements(root: etree._Element, elements: Iterable[etree._Element]) -> None:
    """Removes descendants of `root`, and keeps the text that follows each."""
    for element in elements:
        element.tag = "removed"
    etree.strip_elements(root, "removed", with_tail=False)


class Package:
    """An archive whose part names are case-insensitive."""

    def __init__(self, content: bytes) -> None:
        self._archive = zipfile.ZipFile(io.BytesIO(content))
        self._entries = {entry.filename.replace("\\", "/").lower(): entry for entry in self._archive.infolist()}
        if sum(entry.file_size for entry in self._entries.values()) > MAXIMUM_EXPANDED_BYTES:
            raise LimitError(f"it expands to more than {MAXIMUM_EXPANDED_BYTES >> 20} MiB")

    def parse_part(self, name: str) -> etree._Element | None:
        """Returns None if the part is missing or empty. Strict Open XML gets the Transitional namespace."""
        if name not in self._entries or not (content := self._archive.read(self._entries[name]).lstrip()):
            return None
        parser = etree.XMLParser(resolve_entities=False, remove_comments=True, remove_pis=True)
        try:
            return etree.fromstring(content.replace(STRICT_WORD_NAMESPACE.encode(), WORD_NAMESPACE.encode()), parser)
        except etree.XMLSyntaxError as error:
            raise ValueError(f"it has a password or is damaged: {error}") from error

    def parse_related_parts(
        self, source: str, kind: str, relationship_id: str | None = None
    ) -> dict[str, etree._Element]:
        """Returns, by name, the targets of the relationships of type `kind`. `source` is "" for the package itself."""
        directory, name = posixpath.split(source)
        relationships = self.parse_part(posixpath.join(directory, "_rels", f"{name}.rels"))
        names = [
            posixpath.normpath(posixpath.join(directory, item.get("Target", "").lower())).lstrip("/")
            for item in (() if relationships is None else relationships)
            if item.get("Type", "").endswith(f"/{kind}") and relationship_id in (None, item.get("Id"))
        ]
        return {name: root for name in names if (root := self.parse_part(name)) is not None}

    def replace_parts(self, parts: dict[str, bytes]) -> bytes:
        """Returns a copy of the archive with new content for `parts`."""
        with zipfile.ZipFile(output := io.BytesIO(), "w") as archive:
            for name, entry in self._entries.items():
                archive.writestr(entry.filename, parts.get(name) or self._archive.read(entry))
        return output.getvalue()
