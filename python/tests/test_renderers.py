"""LibreOffice and Chromium are optional, and a document cannot make them load a URL or run its code."""

import os
import shutil
import socketserver
import subprocess
import sys
import threading
import urllib.parse

import psutil
import pytest
from consortium import TIMEOUT_SECONDS
from document_files import create_open_document, create_word_file, format_paragraph, list_doubts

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


def wait_until_exited(processes):
    _, alive = psutil.wait_procs(processes, timeout=5)
    assert [process for process in alive if process.status() != psutil.STATUS_ZOMBIE] == []


def test_blocked_libreoffice_is_replaced_after_the_timeout(monkeypatch):
    monkeypatch.setattr(renderers, "_servers", {})
    extract_office_text(rb"{\rtf1 Rent}")
    processes = psutil.Process(renderers._servers[os.getpid()]._process.pid).children(recursive=True)
    for process in processes:
        process.suspend()
    with monkeypatch.context() as patch, pytest.raises(renderers.RendererError, match="did not finish within 1 s"):
        patch.setattr(renderers, "TIMEOUT_SECONDS", 1)
        extract_office_text(rb"{\rtf1 Sum}")
    wait_until_exited(processes)
    assert extract_office_text(rb"{\rtf1 Tax}").text == "Tax"


def test_killed_scan_leaves_no_libreoffice_process_or_file(tmp_path):
    script = r"from sparsemerge.documents.office import *; print(extract_office_text(rb'{\rtf1 Rent}').text); input()"
    options = {"env": os.environ | {"TMPDIR": str(tmp_path)}, "stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with psutil.Popen([sys.executable, "-u", "-c", script], **options) as scan:
        assert scan.stdout.readline() == b"Rent\n"
        processes = scan.children(recursive=True)
        assert processes
        scan.kill()
    wait_until_exited(processes)
    assert list(tmp_path.iterdir()) == []


@pytest.mark.parametrize("fault", ["killed process", "deleted profile and killed process"])
def test_replacement_of_libreoffice_loads_no_linked_content(server, monkeypatch, fault):
    url, connections = server
    monkeypatch.setattr(renderers, "_servers", {})
    extract_office_text(rb"{\rtf1 Rent}")
    processes = psutil.Process(renderers._servers[os.getpid()]._process.pid).children(recursive=True)
    (office,) = (process for process in processes if process.name() == "soffice.bin")
    if "profile" in fault:
        (argument,) = (item for item in office.cmdline() if item.startswith("-env:UserInstallation"))
        office.suspend()
        shutil.rmtree(urllib.parse.unquote(argument.partition("file://")[2]))
    office.kill()
    psutil.wait_procs([psutil.Process(renderers._servers[os.getpid()]._process.pid)], timeout=TIMEOUT_SECONDS)
    picture = f'<draw:frame {LINK_NAMESPACES}><draw:image xlink:href="{url}/a.png"/></draw:frame>'
    assert extract_office_text(create_open_document(f"<text:p>{picture}Rent</text:p>")).text == "Rent"
    assert connections == []
    renderers._servers[os.getpid()].stop_process()


def test_libreoffice_adds_no_text_of_a_linked_file(tmp_path):
    (path := tmp_path / "excluded.odt").write_bytes(create_open_document("<text:p>secret</text:p>"))
    source = f'<text:section-source {LINK_NAMESPACES} xlink:href="{path.as_uri()}"/>'
    section = f'<text:section text:name="S">{source}<text:p>Rent</text:p></text:section>'
    field = rb'{\rtf1{\field{\*\fldinst INCLUDETEXT "%s"}{\fldrslt Rent}}\par}' % path.as_uri().encode()
    assert extract_office_text(create_open_document(section)).text == extract_office_text(field).text == "Rent"


def test_chromium_adds_no_text_of_a_linked_file(tmp_path):
    picture = '<svg xmlns="http://www.w3.org/2000/svg" width="200" height="50"><text y="30">secret</text></svg>'
    (tmp_path / "chart.svg").write_text(picture)
    markup = """<p style="clip-path:inset(0)">Rent</p><img src=chart.svg><img srcset=chart.svg>
        <div style="height:60px;background:url(chart.svg)"></div>
        <h1 style="height:60px;background:image-set('chart.svg' 1x)"></h1>"""
    assert extract_html_text(markup, tmp_path / "lease.html").text == "Rent"


@pytest.mark.parametrize(
    "sheet",
    [
        "p::after{content:'(' 'secret'}",
        ':root{--name:"secret"} p::before{content:var(--name)}',
        "p{background-image:url('data:image/svg+xml,<svg/>')}",
    ],
)
def test_linked_style_sheet_that_may_add_words_is_doubtful(sheet, tmp_path):
    (tmp_path / "main.css").write_text(sheet)
    extraction = extract_html_text("<link rel=stylesheet href=main.css><p>Rent", tmp_path / "lease.html")
    assert list_doubts(extraction) == [("style-sheet", "")]


@pytest.mark.parametrize(
    ("element", "is_doubtful"),
    [
        ("<img src=bar.gif style='position:absolute;left:0;top:0'>", True),
        ("<img src=https://example.invalid/bar.gif style='margin-left:-50px'>", True),
        ("<span style='background:url(bar.gif)'>due</span>", True),
        ("<img src=page.gif><span style='position:absolute;top:300px'>due</span>", True),
        ("<img src=logo.gif><span style='position:absolute;top:900px'>due</span>", False),
    ],
)
def test_linked_image_that_may_cover_text_is_doubtful(element, is_doubtful):
    extraction = extract_html_text(f"<p style='clip-path:inset(0)'>Rent {element}")
    assert (("covered", "") in list_doubts(extraction)) == is_doubtful
