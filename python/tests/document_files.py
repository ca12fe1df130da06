"""Builds small Word, OpenDocument and PDF files."""

import io
import zipfile

OPEN_XML = "http://schemas.openxmlformats.org"
RELATIONSHIPS = f"{OPEN_XML}/officeDocument/2006/relationships"
WORD_NAMESPACES = (
    f'xmlns:w="{OPEN_XML}/wordprocessingml/2006/main" xmlns:r="{RELATIONSHIPS}" '
    f'xmlns:mc="{OPEN_XML}/markup-compatibility/2006" xmlns:v="urn:schemas-microsoft-com:vml"'
)
OPEN_DOCUMENT_NAMESPACES = " ".join(
    f'xmlns:{name}="urn:oasis:names:tc:opendocument:xmlns:{name}:1.0"' for name in ("office", "text", "style", "table")
)
PAGE_IMAGE = "q 595 0 0 842 0 0 cm BI /W 2 /H 2 /CS /G /BPC 8 ID abcd EI Q\n"


def list_doubts(extraction):
    """Returns the reason and the passage of each doubt."""
    return [(doubt.reason, doubt.passage) for doubt in extraction.doubts]


def create_archive(members):
    buffer = io.BytesIO()
    with zipfile.ZipFile(buffer, "w") as archive:
        for name, content in members.items():
            archive.writestr(name, content)
    return buffer.getvalue()


def format_relationships(targets):
    rows = "".join(
        f'<Relationship Id="{kind}" Type="{RELATIONSHIPS}/{kind}" Target="{target}"/>'
        for kind, target in targets.items()
    )
    return f'<Relationships xmlns="{OPEN_XML}/package/2006/relationships">{rows}</Relationships>'


def create_word_file(body, is_strict=False, **parts):
    """`parts` maps the name of a part, such as styles, to the children of its root element."""
    members = {
        "[Content_Types].xml": f'<Types xmlns="{OPEN_XML}/package/2006/content-types"><Default Extension="xml" '
        'ContentType="application/xml"/><Override PartName="/word/document.xml" ContentType="application/'
        'vnd.openxmlformats-officedocument.wordprocessingml.document.main+xml"/></Types>',
        "_rels/.rels": format_relationships({"officeDocument": "word/document.xml"}),
        "word/_rels/document.xml.rels": format_relationships({name: f"{name}.xml" for name in parts}),
    }
    for name, children in {"document": f"<w:body>{body}</w:body>", **parts}.items():
        members[f"word/{name}.xml"] = f"<w:{name} {WORD_NAMESPACES}>{children}</w:{name}>"
    for family in ("wordprocessingml", "officeDocument") if is_strict else ():
        old, new = f"{OPEN_XML}/{family}/2006", f"http://purl.oclc.org/ooxml/{family}"
        members = {name: content.replace(old, new) for name, content in members.items()}
    return create_archive(members)


def format_paragraph(*runs, properties=""):
    """Each run is XML, a text, or a pair of a text and its run properties."""
    pairs = [(run, "") if isinstance(run, str) else run for run in runs]
    children = [
        text if text.startswith("<") else f'<w:r><w:rPr>{style}</w:rPr><w:t xml:space="preserve">{text}</w:t></w:r>'
        for text, style in pairs
    ]
    return f"<w:p><w:pPr>{properties}</w:pPr>{''.join(children)}</w:p>"


def create_open_document(body, automatic_styles="", named_styles=""):
    return create_archive(
        {
            "mimetype": "application/vnd.oasis.opendocument.text",
            "META-INF/manifest.xml": '<manifest:manifest xmlns:manifest="urn:oasis:names:tc:opendocument:xmlns:manifest'
            ':1.0"><manifest:file-entry manifest:full-path="/" manifest:media-type="application/vnd.oasis.opendocument.'
            'text"/></manifest:manifest>',
            "styles.xml": f"<office:document-styles {OPEN_DOCUMENT_NAMESPACES}><office:styles>{named_styles}"
            "</office:styles></office:document-styles>",
            "content.xml": f"<office:document-content {OPEN_DOCUMENT_NAMESPACES}><office:automatic-styles>"
            f"{automatic_styles}</office:automatic-styles><office:body><office:text>{body}</office:text></office:body>"
            "</office:document-content>",
        }
    )


def draw_lines(*lines, left=60, top=740):
    """Returns PDF operators for lines of 10 pt Courier, whose characters are 6 pt wide, at intervals of 13 pt."""
    return "".join(f"BT /C 10 Tf {left} {top - 13 * index} Td ({line}) Tj ET\n" for index, line in enumerate(lines))


def create_pdf(*pages, page_entries="", catalog_entries="", extra_object="<<>>"):
    """Returns an A4 file without a cross-reference table, which readers rebuild. `extra_object` has number 3."""
    font = "<</Type/Font/Subtype/Type1/BaseFont/Courier/Encoding/WinAnsiEncoding>>"
    references = " ".join(f"{4 + 2 * index} 0 R" for index in range(len(pages)))
    objects = [
        f"<</Type/Catalog/Pages 2 0 R{catalog_entries}>>",
        f"<</Type/Pages/Count {len(pages)}/Kids[{references}]>>",
        extra_object,
    ]
    for operators in pages:
        entries = f"/MediaBox[0 0 595 842]/Resources<</Font<</C{font}>>/Properties<</Layer 3 0 R>>>>{page_entries}"
        objects.append(f"<</Type/Page/Parent 2 0 R/Contents {len(objects) + 2} 0 R{entries}>>")
        objects.append(f"<</Length {len(operators)}>>stream\n{operators}\nendstream")
    body = "".join(f"{number} 0 obj\n{content}\nendobj\n" for number, content in enumerate(objects, start=1))
    return f"%PDF-1.4\n{body}trailer\n<</Root 1 0 R/Size {len(objects) + 1}>>\n%%EOF".encode("cp1252")
