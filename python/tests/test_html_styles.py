"""Text that CSS hides is skipped and reported, and visible text is kept."""

import pytest
from document_files import list_doubts

from sparsemerge.documents.html import extract_html_text


@pytest.mark.parametrize(
    ("sheet", "body"),
    [
        (".a{color:rgb(255,255,255)}", "<p class=a>secret<p>kept"),
        (".a{color:transparent}", "<p class=a>secret<p>kept"),
        ("@media screen{.a{font-size:.1em}} @media print{p{color:white}}", "<p class=a>secret<p>kept"),
        ("", "<p>kept<span style='background:black'>secret</span>"),
        ("div{background:navy} .a{color:#000080}", "<div><p class=a>secret<p>kept</div>"),
        ("#b{color:red} p,b{color:white}", "<p>sec<b id=b>kept</b>ret"),
        (".a{color:white!important}", "<p class=a style='color:red'>secret<p>kept"),
        ("table{color:white} th{background:black}", "<table><tr><th>kept<td>secret</table>"),
        ("p::before,.a{display:none}", "<p class=a>secret<p>kept"),
        *(
            (sheet, "<div><p class=a>secret</p></div><p>kept")
            for sheet in [
                ":root{--x:none} .a{display:var(--y,var(--x))}",
                "div{color:red; .a{display:none}}",
                "p{&.a{@media (min-width:600px){display:none}}}",
                ".a{display:none} @media (max-width:600px){.a{display:block}}",
                ".a{display:none} @layer base{div .a{display:block}}",
                ".a{font:700 1px/20px Arial}",
                ".a{font:0/0 a}",
                ".a{position:absolute;left:-9999px}",
                ".a{text-indent:-100em}",
                ".a{clip-path:inset(50%)}",
                "div{max-height:0;overflow:hidden}",
                "div{transform:scale(0)}",
                "div{opacity:.3} .a{opacity:30%}",
                ".a{color:#fafafa}",
                "div{background:#101010}",
            ]
        ),
        ("", "<strike><p>secret</p></strike>kept"),
        *((f".a{{font-size:{size}}}", "<p class=a>secret<p>kept") for size in ["0.5mm", "2Q", ".1vw"]),
        (".a{-webkit-text-fill-color:white;color:black}", "<p class=a>secret<p>kept"),
        ("", "<progress value=1>sec</progress><meter value=1>ret</meter>kept"),
        ("", "<math><semantics><mi>kept</mi><annotation>sec</annotation><annotation-xml>ret</annotation-xml></math>"),
        ("", "<math><mphantom><mi>secret</mi></mphantom></math>kept"),
        ("", "kept<div style='MSO-Element: comment'>secret</div>"),
        ("tbody .a{display:none}", "<table><tr><td class=a>secret<td>kept</table>"),
        ("", "<script>function msoCommentShow(c){c.style.top=0}</script>kept<div class=msocomtxt>secret</div>"),
        ("", "<details><summary>kept</summary>sec<p>ret</details>"),
        ("p{position:relative} i{position:absolute;inset:0;background:#000}", "<p>secret<i></i><p>kept"),
        (
            "p{position:relative} .a::after{content:'';position:absolute;inset:0;background:red}",
            "<p class=a>secret<p>kept",
        ),
        (".a{font-size:calc(2px - 1px)}", "<p class=a>secret<p>kept"),
        ("html{font-size:1px} p{font-size:16rem} .a{font-size:1rem}", "<p class=a>secret<p>kept"),
    ],
)
def test_hidden_text_is_skipped_and_reported(sheet, body):
    extraction = extract_html_text(f"<style>{sheet}</style>{body}")
    assert extraction.text == "kept"
    assert extraction.omissions["partly hidden"].startswith("6 characters")
    assert [doubt.reason for doubt in extraction.doubts] == ["script"] * ("<script>" in body)


@pytest.mark.parametrize(
    "style",
    [
        "font:400 12pt/1.2 Arial",
        "margin-left:.5in;text-indent:-.5in;position:relative;top:-3pt",
        "margin:0 calc((100% - 600px) / 2)",
        "height:0",
        "color:#fff;background:linear-gradient(navy,blue)",
    ],
)
def test_displayed_text_is_kept(style):
    assert extract_html_text(f"<p style='{style}'>kept").text == "kept"


def test_complete_page_is_read_with_its_style_sheets(tmp_path):
    (directory := tmp_path / "My lease_files").mkdir()
    (directory / "main.css").write_text(".a{display:none}")
    markup = """<link rel=stylesheet href="My%20lease_files/main.css?v=2"><link rel=stylesheet href=missing.css>
        <script>menu.style.display = "none"</script><p class=a>secret<p class=b>kept"""
    assert extract_html_text(markup, tmp_path / "My lease.html").text == "kept"


def test_rendered_page_has_screen_styles_counters_and_scrolled_text(tmp_path):
    (tmp_path / "main.css").write_text("""
        @media screen and (min-width:1000px){.a{display:none}} @media print{p{display:none}}
        div{height:50px;overflow:auto;counter-reset:n} p{counter-increment:n} p::before{content:"(" counter(n) ") "}
        h1{position:fixed;top:0;background:white}""")
    markup = "<link rel=stylesheet href=main.css><h1>Lease</h1><div><p class=a>secret" + "<p>Rent" * 60
    expected = ["Lease", *(f"({number}) Rent" for number in range(1, 61))]
    assert extract_html_text(markup, tmp_path / "lease.html").text.splitlines() == expected


@pytest.mark.parametrize(
    "head",
    [
        "<link rel='preload stylesheet' href=styles/main.css>",
        "<link rel=stylesheet href=URL>",
        "<link rel=stylesheet href='styles\\main.css'>",
        "<base href=styles/><link rel=stylesheet href=main.css>",
        "<div hidden><style>.note{display:none}</style></div>",
        "<svg><style>.note{display:none}</style></svg>",
        "<style>.Note{display:none}</style>",
        "<style>.note{mso-hide:all} p{clip-path:inset(0)}</style>",
        "<style>.note{text-decoration:line-through dotted;font-size:40px} p{clip-path:inset(0)}</style>",
    ],
)
def test_every_local_style_applies(tmp_path, head):
    (path := tmp_path / "styles" / "main.css").parent.mkdir()
    path.write_text(".note{display:none}")
    markup = f"{head.replace('URL', path.as_uri())}<p class=note>secret<p>kept"
    assert extract_html_text(markup, tmp_path / "lease.html").text == "kept"


def test_column_markers_of_edgar_strike_nothing():
    markup = "<TEXT><TABLE><CAPTION>\n<S>    <C>   <C>\nWire 410\n</TABLE>Pay <S>secret</S> now."
    assert extract_html_text(markup).text.split() == ["Wire", "410", "Pay", "now."]


@pytest.mark.parametrize("options", ["<option>kept<option>secret", "<option>secret<option selected>kept"])
def test_only_the_displayed_option_is_read(options):
    assert extract_html_text(f"<select>{options}</select>").text == "kept"


def test_displayed_input_value_is_read():
    markup = "Rent <input value=410><input type=hidden value=secret><input type=password value=secret>"
    assert extract_html_text(markup).text == "Rent 410"


def test_input_type_has_any_letter_case():
    assert extract_html_text("Rent <input type=Text value=410>").text == "Rent 410"


def test_strike_that_begins_like_a_column_marker_is_skipped():
    assert extract_html_text("<S> <C>\nPay <s><c>secret</c></s> now.").text.split() == ["Pay", "now."]


def test_number_at_the_top_of_a_rendered_page_is_read():
    assert extract_html_text("<p>12<p style='clip-path:inset(0);margin-top:60px'>Rent").text == "12\nRent"


def test_rendered_table_of_several_pages_has_each_row_once_and_no_print_margins():
    rows = [f"Instalment {index}" for index in range(200)]
    sheet = "table{clip-path:inset(0)} @page{margin:1in;@top-left{content:'secret'}@bottom-left{content:counter(page)}}"
    body = "".join(f"<tr><td>{row}" for row in rows)
    markup = f"<style>{sheet}</style><table><thead><tr><th>Rent<tbody>{body}<tfoot><tr><td>Total</table>"
    extraction = extract_html_text(markup)
    assert (extraction.text.splitlines(), extraction.omissions) == (["Rent", *rows, "Total"], {})


@pytest.mark.parametrize("margin", ["1in", "1in!important"])
def test_print_margin_of_a_rendered_page_is_skipped(margin):
    sheet = f"p{{clip-path:inset(0)}} @page{{margin:{margin};@top-center{{content:'secret';padding-top:40px}}}}"
    assert extract_html_text(f"<style>{sheet}</style><p>kept").text == "kept"


@pytest.mark.parametrize(
    "sheet",
    ["thead{page-break-inside:avoid!important}", "#total{display:table-footer-group;break-inside:avoid}"],
)
def test_unbreakable_header_and_footer_of_a_rendered_table_are_read_once(sheet):
    rows = [f"Instalment {index}" for index in range(200)]
    body = "".join(f"<tr><td>{row}" for row in rows)
    table = f"<table style='clip-path:inset(0)'><thead><tr><th>Rent<tbody>{body}<tbody id=total><tr><td>Total</table>"
    assert extract_html_text(f"<style>{sheet}</style>{table}").text.splitlines() == ["Rent", *rows, "Total"]


def test_rendered_page_reports_possibly_garbled_text():
    markup = "<p style='clip-path:inset(0)'>The rent is due<p style='letter-spacing:1em'>SCHEDULE"
    assert list(extract_html_text(markup).omissions) == ["possibly garbled"]


@pytest.mark.parametrize("style", ["content:'*** DRAFT ***'", "content:'';inset:0;background:red"])
def test_fixed_pseudo_element_is_removed_and_doubtful(style):
    markup = f"<!doctype html><style>body::after{{position:fixed;top:0;{style}}}</style>" + "<p>Rent" * 100
    extraction = extract_html_text(markup)
    assert (extraction.text.split(), list_doubts(extraction)) == (["Rent"] * 100, [("covered", "")])


def test_large_transparent_text_behind_other_text_is_skipped():
    style = "position:absolute;top:300px;left:400px;font-size:120px;color:transparent;z-index:-1"
    markup = f"<!doctype html><style>html{{background:#111;color:white}}</style><div style='{style}'>SECRET</div>"
    assert "SECRET" not in extract_html_text(markup + ("<p>" + "the tenant pays the rent " * 20) * 20).text


FONT_LINK = "<link rel=stylesheet href=//fonts.googleapis.com/css?family=Lora>"
REMOTE_LINK = "<link rel=stylesheet href=https://example.invalid/a.css>"


@pytest.mark.parametrize(
    ("head", "expected_reasons"),
    [
        ("<script>document.getElementById('note' + 1).hidden = true</script>", ["script"]),
        ("<script src=a.js></script>", ["script"]),
        ("<script type=text/rocketscript>x</script>", ["script"]),
        ("<svg><script>x</script></svg>", ["script"]),
        ("<body ONLOAD=x>", ["script"]),
        ("<noscript><style>.hidden{display:none}</style></noscript>", ["script"]),
        ("<img src=a.png onerror=x>", ["script"]),
        ("<iframe srcdoc='<script>x</script>'></iframe>", ["script"]),
        ("<iframe src=' JavaScript:x'></iframe>", ["script"]),
        ("<link rel=preload as=style href=a.css onload=x>", ["script"]),
        (REMOTE_LINK, ["style-sheet"]),
        (FONT_LINK + REMOTE_LINK, ["style-sheet"]),
        (REMOTE_LINK + "<script>x</script>", ["script", "style-sheet"]),
        ("<style>@import url( 'https://example.invalid/a.css');</style>", ["style-sheet"]),
        ("<style>@import/**/'//example.invalid/a.css';</style>", ["style-sheet"]),
        ("<link rel=stylesheet href=/missing.css>", ["style-sheet"]),
        ("<link rel=stylesheet href=importing.css>", ["style-sheet"]),
        ("<base href=https://example.invalid/><link rel=stylesheet href=local.css>", ["style-sheet"]),
        ("<style>@\\69mport url(local.css);</style>", ["style-sheet"]),
        ("<link rel=stylesheet href=local.css>", []),
        (FONT_LINK, []),
        ("<style>@import url(https://themes.googleusercontent.com/fonts/css?kit=a1);</style>", []),
        ("<style>@import url('https://fonts.googleapis.com/css?family=Lora');</style>", []),
        (REMOTE_LINK.replace(">", " media=print>"), []),
        ("<script type=application/ld+json>{}</script>", []),
        ("<body onclick=x>", []),
    ],
)
def test_page_is_doubtful_if_a_script_or_an_unknown_style_sheet_may_hide_text(tmp_path, head, expected_reasons):
    (tmp_path / "local.css").write_text("p{color:black}")
    (tmp_path / "importing.css").write_text("@import 'https://example.invalid/a.css';")
    extraction = extract_html_text(f"{head}<p id=note1 class=hidden>Rent", tmp_path / "lease.html")
    assert (extraction.text, list_doubts(extraction)) == ("Rent", [(reason, "") for reason in expected_reasons])


@pytest.mark.parametrize("sheet", ["html{display:none}", "body{visibility:hidden!important}", "body{opacity:0}"])
def test_page_that_hides_itself_is_read_only_if_its_script_makes_it_doubtful(sheet):
    markup = f"<style>{sheet} .note{{display:none}}</style><p class=note>secret<p>kept"
    assert not extract_html_text(markup).text
    extraction = extract_html_text(f"{markup}<script>x</script>")
    assert (extraction.text, list_doubts(extraction)) == ("kept", [("script", "")])


def test_style_in_noscript_reveals_nothing():
    head = "<style>.note{display:none}</style><noscript><style>.note{display:block}</style></noscript>"
    assert extract_html_text(f"{head}<p class=note>secret<p>kept").text == "kept"


def test_line_across_a_rendered_page_is_doubtful():
    markup = (
        "<p>Rent<p style='position:relative'>secret<i style='position:absolute;inset:50% 0 auto;border-top:1px solid'>"
    )
    assert list_doubts(extract_html_text(markup)) == [("ink", "secret")]
