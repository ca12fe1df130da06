"""LibreOffice and Chromium are optional, and a document cannot make them load a URL or run its code."""

import socketserver
import threading

import psutil
import pytest
from document_files import create_open_document, create_word_file, format_paragraph

from sparsemerge.documents import renderers
from sparsemerge.documents.contracts import read_file
from sparsemerge.documents.html import extract_html_text
from sparsemerge.documents.office import extract_office_text

LINK_NAMESPACES = (
    'xmlns:xlink="http://www.w3.org/1999/xlink" xmlns:draw="urn:oasis:names:tc:opendocument:xmlns:drawing:1.0"'
)


@pytest.fixture(name="server")
def start_recording_server():
    connections = []
    with socketserver.TCPServer(("127.0.0.1", 0), lambda _, address, __: connections.append(address)) as server:
        threading.Thread(target=server.serve_forever).start()
        yield f"http://127.0.0.1:{server.server_address[1]}", connections
        server.shutdown()


def test_libreoffice_loads_no_linked_content(server):
    url, connections = server
    picture = f'<draw:frame {LINK_NAMESPACES}><draw:image xlink:href="{url}/a.png"/></draw:frame>'
    section = f'<text:section text:name="S"><text:section-source {LINK_NAMESPACES} xlink:href="{url}/a.odt"/>'
    field = rb'{\field{\*\fldinst INCLUDEPICTURE "%s/b.png" \\d}{\fldrslt}}' % url.encode()
    for content in (
        create_open_document(f"{section}<text:p>{picture}Rent</text:p></text:section>"),
        rb"{\rtf1 %sRent\par}" % field,
    ):
        assert extract_office_text(content).text == "Rent"
    # This import filter ignores BlockUntrustedRefererLinks.
    page = f'<!DOCTYPE html><html><link rel="stylesheet" href="{url}/a.css"><body><img src="{url}/c.png">Rent</html>'
    assert renderers.convert_with_libreoffice(page.encode(), "pdf", "test").startswith(b"%PDF")
    assert connections == []


def test_chromium_loads_no_url_and_runs_no_script(server, tmp_path):
    url, connections = server
    (tmp_path / "excluded.txt").write_text("secret")
    markup = f"""<meta http-equiv=refresh content="0;{url}"><link rel=preconnect href={url}>
        <link rel=stylesheet href={url}/a.css><body onload="document.body.append('handler')">
        <p style="position:absolute;top:300px;background:url({url}/a.png)">Rent</p><img src={url}/b.png>
        <iframe src=excluded.txt></iframe><object data=excluded.txt></object>
        <script>document.write("script")</script>"""
    assert extract_html_text(markup, tmp_path / "lease.html").text == "Rent"
    renderers.print_with_chromium(f"<img src={url}/c.png>")  # It has no content security policy.
    assert connections == []


def test_missing_renderer_is_named_only_where_it_is_needed(tmp_path, monkeypatch):
    def read_content(name, content):
        (tmp_path / name).write_bytes(content)
        (result,) = read_file(tmp_path / name)
        return result

    monkeypatch.setenv("PATH", str(tmp_path))
    shape = '<w:r><w:pict><v:rect style="position:absolute"/></w:pict></w:r>'
    assert read_content("a.docx", create_word_file(format_paragraph("Rent"))).text == "Rent"
    assert read_content("a.html", b"<p style='margin-left:1in;text-indent:-.5in'>Rent").text == "Rent"
    for name, content, program in [
        ("b.docx", create_word_file(format_paragraph(shape, "Rent")), "LibreOffice"),
        ("b.rtf", rb"{\rtf1 Rent}", "LibreOffice"),
        ("b.html", b"<p style='position:absolute'>Rent", "Chromium"),
    ]:
        problem = read_content(name, content)
        assert problem.kind == "unreadable"  # The next scan tries it again.
        assert f"{program} is needed" in problem.detail


def test_timeout_ends_the_children_of_a_renderer(tmp_path, monkeypatch):
    (tmp_path / "soffice").write_text(f"#!/bin/sh\nsleep 600 &\necho $! > {tmp_path}/pid\nwait\n")
    (tmp_path / "soffice").chmod(0o700)
    monkeypatch.setenv("PATH", str(tmp_path), prepend=":")
    monkeypatch.setattr(renderers, "TIMEOUT_SECONDS", 2)
    with pytest.raises(renderers.RendererError, match="did not finish within 2 s"):
        extract_office_text(rb"{\rtf1 Rent}")
    children = [process for process in psutil.process_iter() if process.pid == int((tmp_path / "pid").read_text())]
    assert all(process.status() == psutil.STATUS_ZOMBIE for process in psutil.wait_procs(children, timeout=3)[1])
