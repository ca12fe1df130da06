"""Text that CSS hides is skipped and reported, and visible text is kept."""

import pytest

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
    (directory / "main.css").write_text('@import "notes.css"; @import "main.css";')
    (directory / "notes.css").write_text(".a{display:none}")
    markup = """<link rel=stylesheet href="My%20lease_files/main.css?v=2"><link rel=stylesheet href=missing.css>
        <script>menu.style.display = "none"</script><p class=a>secret<p class=b>kept"""
    assert extract_html_text(markup, tmp_path / "My lease.html").text == "kept"


def test_remote_style_sheet_hides_nothing():
    markup = "<style>@import url(https://example.invalid/a.css); .b{display:none}</style><p class=a>kept<p class=b>no"
    assert extract_html_text(markup).text == "kept"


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
        "<style>@import url(URL);</style>",
        "<link rel=stylesheet href='Styles\\MAIN.css'>",
        "<base href=styles/><link rel=stylesheet href=main.css>",
        "<div hidden><style>.note{display:none}</style></div>",
        "<svg><style>.note{display:none}</style></svg>",
        "<noscript><style>.note{display:none}</style></noscript>",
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


@pytest.mark.parametrize(
    "sheet", [".note{display:block}", "@media screen{.note{display:block!important}}", "body{visibility:visible}"]
)
def test_style_in_noscript_reveals_only_the_whole_page(sheet):
    head = f"<style>.note{{display:none}} {'body{visibility:hidden}' * ('body' in sheet)}</style>"
    markup = f"{head}<noscript><style>{sheet}</style></noscript><p class=note>secret<p>kept"
    assert extract_html_text(markup).text == "kept"


@pytest.mark.parametrize(
    "script",
    [
        "note.hidden = true",
        "document.getElementById('note').style.display = 'none'",
        'const item = document.querySelector("p.a"); if (!isStaff) item?.remove()',
        "document.querySelectorAll('.a').forEach((item, index) => item.classList.add('d-none'))",
        "for (const item of document.getElementsByClassName('a')) item.textContent = ''",
        "$(document).ready(function () { $('#note').hide(); });",
        "addEventListener('DOMContentLoaded', hideNote); function hideNote() { note.style.visibility = 'hidden' }",
        "window.onload = () => jQuery('.a').css('display', 'none')",
        "(function () { var item; item = note; function run() { item.hidden = !0 } run() })()",
        "$('#note').hide(); if (isStaff) $('#note').show()",
        "$('#note').hide(); isStaff && $('#note').show()",
        "note.style.display = 'none'; note.style.display = isStaff ? 'block' : 'none'",
        "function reveal() { $('#note').show() } $('#note').hide(); if (isStaff) reveal()",
        "$('#note').remove(); $('p').show()",
        "note.textContent = ''; note.style.display = 'block'",
        "note.style.visibility = 'hidden'; $('p').show()",
        "note.style.display = 'none'; note.hidden = false",
        "$(() => $('#note').hide()); $('#note').show()",
        "$('#note').hide(); $(() => { if (!isStaff) { return } $('#note').show() })",
        "$(() => { if (!tabs) return; $('#note').hide(); if (!isStaff) return; $('#note').show() })",
        "if (!isStaff) note.remove(); $(() => { if (!tabs) return; $('p').show() })",
        "note.hidden = true; if (!isStaff) throw new Error(); note.hidden = false",
        "note.classList.add('d-none'); note.classList.remove('hidden')",
        "window.onload = () => $('#note').hide(); $(() => $('#note').show())",
        "$(() => { setTimeout(() => $('#note').hide(), 20); $('#note').show() })",
        "note.hidden = true; while (isStaff) { note.hidden = false; break }",
        "note.hidden = true; for (let i = 0; i < roles.length; i++) note.hidden = false",
        "note.hidden = true; for (const role of roles) note.hidden = false",
        "if (!isStaff) note.hidden = true; user.roles.forEach(() => { note.hidden = false })",
        "$('.a').hide(); for (const item of $('.a')) { if (!isStaff) continue; item.style.display = '' }",
    ],
)
def test_text_that_a_script_hides_is_skipped_and_reported(script):
    extraction = extract_html_text(f"<p id=note class=a>secret<p>kept<script>{script}</script>")
    assert (extraction.text, list(extraction.omissions)) == ("kept", ["partly hidden"])


@pytest.mark.parametrize(
    "script",
    [
        "button.addEventListener('click', () => { note.hidden = true })",
        "function collapse() { $('#note').hide() } button.onclick = collapse",
        "$('#note').hide(); $('#note').fadeIn()",
        "$('#note').hide().delay(100).fadeIn(500)",
        "note.hidden = true; for (const item of document.querySelectorAll('p')) item.hidden = false",
        "note.hidden = true; document.querySelectorAll('p').forEach(item => { item.hidden = false })",
        "$(() => $('#note').show()); $('#note').hide()",
        "function count() { return 1 } $(() => { $('#note').hide(); count(); $('#note').show() })",
        "note.style.display = 'none'; $(() => $('#note').css('display', 'block'))",
        "if (isEnglish) $('#note').show(); else $('#note').remove()",
        "// note.hidden = true\nlog('note.hidden = true')",
        "var note = createElement('div'); note.hidden = true; $('body').hide(); $('p:eq(').hide()",
        "(" * 2000 + "function (",
    ],
    ids=lambda script: script[:30],
)
def test_text_that_no_script_hides_at_the_load_is_read(script):
    assert extract_html_text(f"<p id=note>kept<script>{script}</script>").text == "kept"


@pytest.mark.parametrize(
    "head",
    ["<link rel=Stylesheet href=//example.invalid/a.css>", "<style>@import 'https://example.invalid/a.css';</style>"],
)
def test_class_with_which_a_remote_library_hides_text_is_skipped_and_reported(head):
    body = "<p class='note d-none'>secret<p class=hidden>secret<p class='hidden md:block'>kept<p class=hidden-xs>too"
    extraction = extract_html_text(head + body)
    assert (extraction.text.split(), list(extraction.omissions)) == (["kept", "too"], ["partly hidden"])


@pytest.mark.parametrize(
    "script",
    [
        "$('.tab').hide(); $('#terms').show()",
        "$('.tab').hide(); $('.tab:first').show()",
        "$('.tab').hide().first().show()",
        "for (let i = 0; i < count; i++) { if (i > 9) break; $('.tab')[i].style.display = 'none' } $('#terms').show()",
        "$('.tab').hide(); switch (mode) { case 1: log(); break } $('#terms').show()",
        "$(() => { if (!$('.tab').length) return; $('.tab').hide(); $('#terms').show() })",
        "$('.tab').hide(); $('.tab')[0].style.display = 'block'",
        "$('.tab').hide(); document.querySelector('.tab').style.display = ''",
        "$('.tab').hide(); $('#terms').show(); $('.tab')[index].style.display = 'block'",
    ],
)
def test_only_the_tab_that_a_script_shows_is_read(script):
    markup = f"<p class=tab id=terms>kept<p class=tab>secret<script>{script}</script>"
    assert extract_html_text(markup).text == "kept"


@pytest.mark.parametrize(
    ("markup", "is_read"),
    [
        ("<script type=text/plain>note.hidden = true</script>", True),
        ("<template><script>note.hidden = true</script></template>", True),
        ("<script type=text/rocketscript>note.hidden = true</script>", False),
        ("<script type=' Text/JavaScript '>note.hidden = true</script>", False),
        ("<script>note.hidden = true</script><script type=text/plain>note.hidden = false</script>", False),
        ("<script>note.hidden = true</script><script nomodule>note.hidden = false</script>", False),
        ("<script type=module>note.hidden = true</script><script>note.hidden = false</script>", False),
        ("<script type=module nomodule>note.hidden = true</script>", False),
        ("<script>note.hidden = true</script><script type=text/typescript>note.hidden = false</script>", False),
        ("<script type=text/babel>$('p').hide()</script><script type=text/babel>$('p').show()</script>", True),
        ("<noscript><p>Enable scripts</noscript><script>note.hidden = true</script>", False),
        ("<script>note.hidden = true</script><noscript><script>note.hidden = false</script></noscript>", False),
        ("<script>$(() => $('#note').hide())</script><script type=module>$('#note').show()</script>", False),
        ("<body onload='note.hidden = true'><script>note.hidden = false</script>", False),
        ("<body onload='note.hidden = false'><script>note.hidden = true</script>", True),
    ],
)
def test_scripts_apply_as_a_browser_runs_them(markup, is_read):
    assert ("note" in extract_html_text(f"<p>kept<p id=note>note</p>{markup}").text) == is_read


def test_text_whose_hiding_class_a_script_removes_is_read():
    head = "<link rel=stylesheet href=https://example.invalid/a.css>"
    script = "window.onload = () => { terms.classList.remove('hidden'); if (isStaff) note.classList.remove('hidden') }"
    markup = f"{head}<p id=terms class=hidden>kept<p id=note class=hidden>secret<script>{script}</script>"
    assert extract_html_text(markup).text == "kept"


def test_style_sheet_that_a_script_may_remove_still_hides_text():
    script = "if (isStaff) document.getElementById('sheet').remove()"
    markup = f"<style id=sheet>.note{{display:none}}</style><p class=note>secret<p>kept<script>{script}</script>"
    assert extract_html_text(markup).text == "kept"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="text that a computed or remote rule hides is read")
def test_text_that_a_script_hides_by_a_computed_name_is_skipped():
    markup = "<p id=note1>secret<p>kept<script>document.getElementById('note' + 1).hidden = true</script>"
    assert extract_html_text(markup).text == "kept"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="conditions, delays and repeated calls are not evaluated")
@pytest.mark.parametrize(
    "script",
    [
        "if (window.isStaff) $('#note').show(); else $('#note').hide()",
        "setTimeout(() => $('#note').hide(), 20); setTimeout(() => $('#note').show(), 10)",
        "function hideNote() { $('#note').hide() } hideNote(); $('#note').show(); hideNote()",
    ],
)
def test_text_whose_hiding_depends_on_a_condition_or_the_call_order_is_skipped(script):
    assert extract_html_text(f"<p id=note>secret<p>kept<script>{script}</script>").text == "kept"


FONT_LINK = "<link rel=stylesheet href=//fonts.googleapis.com/css?family=Lora>"
REMOTE_LINK = "<link rel=stylesheet href=https://example.invalid/a.css>"


@pytest.mark.parametrize(
    ("head", "names", "is_read"),
    [
        (FONT_LINK, "hide", True),
        ("<style>@import url('https://fonts.googleapis.com/css?family=Lora');</style>", "hide", True),
        (REMOTE_LINK.replace(">", " media=print>"), "hide", True),
        (REMOTE_LINK.replace(">", " media=print onload=\"this.media='all'\">"), "hide", False),
        (FONT_LINK + REMOTE_LINK, "hide", False),
        (FONT_LINK + "<link rel=stylesheet href=/missing.css>", "hide", False),
        (REMOTE_LINK, "sr-only md:not-sr-only", True),
        (REMOTE_LINK, "hidden lg:contents", True),
        (REMOTE_LINK, "hidden md:!block", True),
        (REMOTE_LINK, "hidden md:table-cell", True),
        (REMOTE_LINK, "hidden md:flex-row lg:grid-cols-2", False),
    ],
)
def test_hiding_class_applies_only_if_a_style_sheet_can_hide_it_on_a_desktop(head, names, is_read):
    assert ("note" in extract_html_text(f"{head}<p>kept<p class='{names}'>note").text) == is_read


@pytest.mark.parametrize(
    ("sheet", "script", "expected"),
    [
        ("html{display:none}", "if (self == top) document.documentElement.style.display = 'block'", "kept"),
        ("body{visibility:hidden} p{clip-path:inset(0)}", "document.body.style.visibility = 'visible'", "kept"),
        ("body{display:none}", "$(() => $('body').fadeIn())", "kept"),
        ("body{display:none}", "document.body.style.visibility = 'visible'", ""),
        ("body{display:none}", "button.onclick = () => $('body').show()", ""),
    ],
)
def test_hidden_page_is_read_if_a_script_shows_it_at_the_load(sheet, script, expected):
    markup = f"<style>{sheet} .note{{display:none}}</style><p class=note>secret<p>kept<script>{script}</script>"
    assert extract_html_text(markup).text == expected


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the rules of a remote style sheet are unknown")
def test_text_whose_hiding_class_no_style_sheet_defines_is_read():
    assert extract_html_text(f"{REMOTE_LINK}<p class=hide>kept").text == "kept"


def test_number_at_the_top_of_a_rendered_page_is_read():
    assert extract_html_text("<p>12<p style='clip-path:inset(0);margin-top:60px'>Rent").text == "12\nRent"


@pytest.mark.parametrize(
    ("head", "names"),
    [
        (FONT_LINK + "<script src=https://example.invalid/tailwind.js></script>", "hidden"),
        (FONT_LINK + "<link rel=preload as=style href=a.css onload=\"this.rel='stylesheet'\">", "hidden"),
        (REMOTE_LINK.replace(">", " id=css media=print><script>css.media = 'all'</script>"), "hidden"),
        (REMOTE_LINK, "hidden md:not-sr-only"),
        (REMOTE_LINK, "invisible lg:contents"),
        (REMOTE_LINK, "sr-only md:!block"),
        (REMOTE_LINK, "line-through md:block"),
    ],
)
def test_hiding_class_applies_with_a_deferred_sheet_or_an_unrelated_desktop_class(head, names):
    assert extract_html_text(f"{head}<p>kept<p class='{names}'>secret").text == "kept"


@pytest.mark.parametrize(
    ("markup", "script", "expected"),
    [
        ("<body style='display:none'>kept", "document.body.style.display = 'block'", "kept"),
        ("<body style='display:none'>kept", "document.body.style.display = ''", "kept"),
        ("<style>body{display:none}</style>secret", "document.body.style.display = ''", ""),
        ("<style>body{display:none}</style>secret", "$('body').show(); $('body').hide()", ""),
        (
            "<style>body{display:flex;overflow:hidden;contain:paint;width:400px} p{flex:0 0 400px}</style>"
            "<p>kept<p>secret",
            "document.body.style.display = 'flex'",
            "kept",
        ),
    ],
)
def test_page_gets_the_display_value_that_its_script_sets(markup, script, expected):
    assert extract_html_text(f"{markup}<script>{script}</script>").text == expected


@pytest.mark.parametrize(
    ("markup", "script", "expected"),
    [
        ("<style>body{display:none!important}</style>secret", "document.body.style.display = 'block'", ""),
        ("<style>body{visibility:hidden!important}</style>secret", "document.body.style.visibility = 'visible'", ""),
        ("<body style='display:none'>secret", "document.body.innerHTML = ''; $('body').show()", ""),
        (
            "<style>body{display:none}</style><body style='display:block'>kept",
            "if (isLocked) document.body.style.display = ''",
            "kept",
        ),
    ],
)
def test_script_reveals_only_a_page_that_a_browser_displays(markup, script, expected):
    assert extract_html_text(f"{markup}<script>{script}</script>").text == expected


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


def test_page_is_read_if_its_removed_style_has_an_escaped_control_character():
    markup = r"<style id=guard>body{display:none} p{font-family:'\14'}</style><p>kept"
    assert extract_html_text(f"{markup}<script>$('#guard').remove()</script>").text == "kept"


def test_rendered_page_reports_possibly_garbled_text():
    markup = "<p style='clip-path:inset(0)'>The rent is due<p style='letter-spacing:1em'>SCHEDULE"
    assert list(extract_html_text(markup).omissions) == ["possibly garbled"]


@pytest.mark.parametrize(
    ("sheet", "script", "expected"),
    [
        ("html,body{visibility:hidden}", "document.getElementById('guard').remove()", "kept"),
        (
            "body{display:none !important}",
            "if (self === top) { var s = document.getElementById('guard'); s.parentNode.removeChild(s) }",
            "kept",
        ),
        ("body{opacity:0}", "$('#guard').remove()", "kept"),
        ("body{opacity:0}", "window.onload = () => { document.body.style.opacity = '1' }", "kept"),
        ("html{opacity:0}", "$('html').css('opacity', 1)", "kept"),
        ("body{display:none}", "$('body').show(); document.body.style.opacity = 0; fadeBody()", "kept"),
        ("body{display:none}", "guard.remove(); document.body.innerHTML = ''", ""),
        ("body{display:none}", "$('#guard').hide()", ""),
        ("body{display:none}", "guard.parentNode.removeChild(other)", ""),
        ("body{display:none}", "button.onclick = () => guard.remove()", ""),
        ("body{opacity:0}", "document.body.style.opacity = 1 - level", ""),
        ("body{opacity:0}", "document.body.style.opacity = 1; document.body.style.opacity = 0", ""),
    ],
)
def test_hidden_page_is_read_if_a_script_removes_its_style_or_sets_its_opacity(sheet, script, expected):
    markup = f"<style id=guard>{sheet} .note{{display:none}}</style><p class=note>secret<p>kept"
    assert extract_html_text(f"{markup}<script>{script}</script>").text == expected


@pytest.mark.parametrize(
    ("names", "expected"),
    [
        ("hidden sm:contents lg:hidden", "kept"),
        ("sr-only sm:not-sr-only lg:sr-only", "kept"),
        ("d-none d-sm-block d-lg-none", "kept"),
        ("hidden sm:hidden lg:block", "kept note"),
    ],
)
def test_class_of_the_widest_breakpoint_decides(names, expected):
    markup = f'<link rel="stylesheet" href="https://example.org/site.css"><p>kept<p class="{names}">note'
    assert extract_html_text(markup).text.split() == expected.split()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a protection against framing has the same form")
def test_page_that_only_a_false_condition_shows_is_skipped():
    script = "if (sessionStorage.token) document.body.style.display = 'block'"
    assert not extract_html_text(f"<style>body{{display:none}}</style>secret<script>{script}</script>").text


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no script runs, so a conditional removal counts")
def test_paragraphs_are_read_if_a_script_removes_only_empty_ones():
    script = "document.querySelectorAll('p').forEach(p => { if (!p.textContent) p.parentNode.removeChild(p) })"
    assert "kept" in extract_html_text(f"<h1>Lease</h1><p>kept<script>{script}</script>").text


WATERMARK_STYLE = "content:'DRAFT';position:fixed;top:0;right:0"
PAGE_BREAK_SHEET = f"body::before{{{WATERMARK_STYLE};text-shadow:2px 2px gray}} p{{page-break-after:always}}"


@pytest.mark.parametrize(
    ("sheet", "clause_count"),
    [
        (f"body::after{{{WATERMARK_STYLE}}} p{{height:900px}}", 60),
        (PAGE_BREAK_SHEET, 10),
        (PAGE_BREAK_SHEET, 60),
        pytest.param(
            f"body::after{{{WATERMARK_STYLE};content:'*** DRAFT ***'}} p{{height:900px}}",
            60,
            marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="repeated characters can be a strike"),
        ),
    ],
)
def test_fixed_generated_text_is_not_repeated(sheet, clause_count):
    clauses = [f"Clause {index}" for index in range(clause_count)]
    assert extract_html_text("<p>".join([f"<style>{sheet}</style>", *clauses])).text.splitlines() == clauses


@pytest.mark.parametrize("rule", ["div{transform:translateZ(0)}", "main{contain:paint}", "body{will-change:transform}"])
def test_fixed_generated_text_with_a_containing_element_is_read_once(rule):
    sheet = f"div::after{{{WATERMARK_STYLE}}} p{{height:900px}} {rule}"
    markup = f"<style>{sheet}</style><main><div>Lease</div></main>" + "<p>Rent" * 5
    assert extract_html_text(markup).text.count("DRAFT") == 1


@pytest.mark.parametrize("style", ["color:rgba(0,0,0,.87)", "overflow:hidden;border-radius:8px"])
def test_large_watermark_behind_translucent_or_clipped_text_is_not_repeated(style):
    sheet = "body::after{content:'DRAFT';position:fixed;top:40%;left:30%;font-size:120px;color:#ccc;z-index:-1}"
    markup = f"<!doctype html><style>{sheet}</style><main style='{style}'>" + "the tenant pays the rent " * 2000
    assert extract_html_text(markup).text.count("DRAFT") <= 1


REPEATED_BANNER = pytest.mark.xfail(strict=True, raises=AssertionError, reason="each printed page repeats the banner")


@pytest.mark.parametrize(
    "rule",
    [
        "",
        pytest.param("body::before{top:auto;bottom:0}", marks=REPEATED_BANNER),
        pytest.param("body{position:relative}", marks=REPEATED_BANNER),
    ],
)
def test_text_that_scrolls_under_a_fixed_generated_banner_is_read(rule):
    sheet = f"body::before{{{WATERMARK_STYLE};left:0;height:40px;background:red}} body{{margin-top:50px}}"
    markup = f"<!doctype html><style>{sheet} {rule}</style>" + "<p>Rent" * 100
    assert extract_html_text(markup).text.count("Rent") == 100


def test_text_under_the_initial_position_of_a_fixed_generated_banner_is_skipped():
    sheet = f"body::before{{{WATERMARK_STYLE};left:0;height:40px;background:red}}"
    markup = f"<!doctype html><style>{sheet}</style><p>secret" + "<p>Rent" * 100
    assert extract_html_text(markup).text.split() == ["Rent"] * 100


def test_fixed_generated_text_of_a_single_printed_page_is_read():
    markup = f"<style>body::after{{{WATERMARK_STYLE}}}</style><p>Rent"
    assert sorted(extract_html_text(markup).text.split()) == ["DRAFT", "Rent"]


def test_background_of_fixed_generated_text_covers_each_printed_page():
    sheet = f"body::after{{{WATERMARK_STYLE};inset:0;background:currentColor}} p{{height:900px}}"
    assert not extract_html_text(f"<style>{sheet}</style>" + "<p>secret" * 5).text


def test_large_transparent_text_behind_other_text_is_skipped():
    style = "position:absolute;top:300px;left:400px;font-size:120px;color:transparent;z-index:-1"
    markup = f"<!doctype html><style>html{{background:#111;color:white}}</style><div style='{style}'>SECRET</div>"
    assert "SECRET" not in extract_html_text(markup + ("<p>" + "the tenant pays the rent " * 20) * 20).text
