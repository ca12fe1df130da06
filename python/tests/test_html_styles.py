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
    ],
)
def test_hidden_text_is_skipped_and_reported(sheet, body):
    extraction = extract_html_text(f"<style>{sheet}</style>{body}")
    assert extraction.text == "kept"
    assert extraction.omissions["partly hidden"].startswith("6 characters")
