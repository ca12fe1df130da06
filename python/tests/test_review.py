"""A doubtful file is trained on only while `sparsemerge-review` has approved its content."""

import json
import logging
from pathlib import Path

import pytest
from document_files import create_pdf, draw_lines
from scan_arguments import create_arguments

from sparsemerge.commands import review, scan
from sparsemerge.documents import contracts, quarantine
from sparsemerge.documents.contracts import read_contracts
from sparsemerge.errors import SparsemergeError

PLAIN_TEXT = "The landlord shall keep the roof in good repair."
SCRIPT, REMOTE_LINK = "<script>x</script>", "<link rel=stylesheet href=https://example.invalid/a.css>"
REDLINE = create_pdf(draw_lines("The rent is due monthly.", "Pay 30 45 francs.") + "84 729.5 12 0.5 re f")


@pytest.fixture(autouse=True)
def create_member(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    monkeypatch.delenv("SPARSEMERGE_MEMBER_DIRECTORY", raising=False)
    monkeypatch.setattr("sparsemerge.documents.parallel_reading.count_cores", lambda: 2)
    write_file("member/member.toml", "")
    write_file("data/plain.txt", PLAIN_TEXT)
    write_file("data/redline.pdf", REDLINE)
    write_file("data/terms.html", f"<p>Terms of the first site{SCRIPT}")
    write_file("data/Web/terms.html", f"<p>Conditions for a second shop{SCRIPT}{REMOTE_LINK}")


@pytest.fixture(name="run_review")
def create_review_runner(capsys):
    def run_review(*flags):
        capsys.readouterr()
        review.run_review(review.create_parser().parse_args([*flags, "--data=data"]))
        return capsys.readouterr().out

    return run_review


def write_file(name, content):
    Path(name).parent.mkdir(parents=True, exist_ok=True)
    Path(name).write_bytes(content.encode() if isinstance(content, str) else content)


def scan_texts(**values):
    """Returns all passages that a start of the trainer uses."""
    with scan.open_corpus(create_arguments(**values)) as corpus:
        keys = [key for is_held_out in (False, True) for key in corpus.list_passages(is_held_out)]
        return {corpus.get_record(key)["text"] for key in keys}


def parse_paths(output):
    return sorted(str(Path(json.loads(line)["path"]).relative_to(Path.cwd() / "data")) for line in output.splitlines())


def test_trainer_uses_the_other_files_and_names_the_review(caplog):
    assert scan_texts() == {PLAIN_TEXT}
    assert "3 quarantined files" in caplog.text
    assert "sparsemerge-review list --data=data --directory=member" in caplog.text
    assert b"francs" not in b"".join(path.read_bytes() for path in Path("member").iterdir())


def test_error_says_that_all_files_are_quarantined():
    Path("data/plain.txt").unlink()
    with pytest.raises(SparsemergeError, match=r"3 quarantined files.*sparsemerge-review list"):
        scan_texts()


def test_commands_without_a_member_directory_use_no_doubtful_file():
    assert [item.text for item in read_contracts(Path("data")) if hasattr(item, "text")] == [PLAIN_TEXT]


def test_files_are_listed_by_reason(run_review):
    lines = [line.partition(":")[0] for line in run_review("list").splitlines()]
    assert lines[:3] == ["ink (1)", "  data/redline.pdf", "script (2)"]
    assert lines[5:] == ["style-sheet (1)", "  data/Web/terms.html"]
    assert parse_paths(run_review("list", "--reason=script", "--json")) == ["Web/terms.html", "terms.html"]


def test_review_reads_no_file_that_is_unchanged_since_a_scan_found_no_doubt(run_review, monkeypatch):
    write_file("data/edited.html", "<p>Rent")
    scan_texts()
    write_file("data/edited.html", f"<p>Rent{SCRIPT}")
    monkeypatch.setitem(contracts.EXTRACTORS, ".txt", lambda *_: Path("was_read").touch())
    assert "edited.html" in run_review("list")
    assert not Path("was_read").exists()
    Path("member/corpus.sqlite").write_bytes(b"damaged" * 100)
    assert "edited.html" in run_review("list")
    assert Path("was_read").exists()


def test_approved_file_contributes_exactly_the_text_that_was_shown(run_review, caplog):
    caplog.set_level(logging.INFO)
    assert scan_texts() == {PLAIN_TEXT}
    assert "    page 1 | Pay 30 45 francs.\n" in run_review("show", "redline.pdf")
    assert "monthly" not in run_review("show", "redline.pdf")
    assert "monthly" in run_review("show", "redline.pdf", "--text")
    shown = json.loads(run_review("show", "redline.pdf", "--json"))
    assert shown["doubts"] == [{"reason": "ink", "passage": "Pay 30 45 francs.", "page_number": 1}]
    run_review("approve", "data/redline.pdf")
    assert "restart a running trainer" in caplog.text
    assert scan_texts() == {PLAIN_TEXT, shown["text"]}
    assert parse_paths(run_review("list", "--approved", "--json")) == ["redline.pdf"]
    assert "redline" not in run_review("list")


@pytest.mark.parametrize(
    ("flags", "expected_paths"),
    [
        (["terms.html"], ["terms.html"]),
        (["data/Web"], ["Web/terms.html"]),
        (["Web/"], ["Web/terms.html"]),
        (["*.html"], ["Web/terms.html", "terms.html"]),
        (["data/re?line.*"], ["redline.pdf"]),
        (["--reason=script"], ["terms.html"]),
        (["--reason=script", "--reason=style-sheet"], ["Web/terms.html", "terms.html"]),
        (["*.pdf", "terms.html", "--reason=ink"], ["redline.pdf"]),
    ],
)
def test_approval_selects_whole_paths_and_all_reasons_of_a_file(run_review, flags, expected_paths):
    assert parse_paths(run_review("approve", *flags, "--json")) == expected_paths
    assert parse_paths(run_review("list", "--approved", "--json")) == expected_paths


@pytest.mark.parametrize("flags", [["approve", "plain.txt"], ["approve", "redline"], ["revoke", "*"], ["show", "a"]])
def test_selection_without_a_file_is_an_error(run_review, flags):
    with pytest.raises(SparsemergeError, match="file matches"):
        run_review(*flags)


def test_approval_follows_a_move_but_not_a_change_that_keeps_the_text(run_review):
    run_review("approve", "terms.html")
    Path("data/terms.html").rename("data/moved.html")
    assert "Terms of the first site" in scan_texts()
    write_file("data/moved.html", "<p>Terms of the first site<script>hideTerms()</script>")
    assert scan_texts() == {PLAIN_TEXT}


def test_changed_linked_file_ends_the_approval(run_review):
    write_file("data/terms.html", f"<link rel=stylesheet href=../site.css><p>Terms{SCRIPT}")
    write_file("site.css", "p{color:black}")
    run_review("approve", "terms.html")
    assert "Terms" in scan_texts()
    write_file("site.css", "p{color:navy}")
    assert scan_texts() == {PLAIN_TEXT}


def test_key_approves_no_file_that_changed_after_it_was_shown(run_review):
    key = run_review("show", "terms.html").partition("(key ")[2].partition(")")[0]
    content = Path("data/terms.html").read_text()
    write_file("data/terms.html", f"{content} secret")
    with pytest.raises(SparsemergeError, match="no quarantined file matches"):
        run_review("approve", "terms.html", f"--key={key}")
    write_file("data/terms.html", content)
    assert parse_paths(run_review("approve", f"--key={key}", "--json")) == ["terms.html"]


def test_revocation_reaches_a_trainer_that_holds_the_corpus(run_review):
    run_review("approve", "terms.html")
    with scan.open_corpus(create_arguments()) as corpus:
        assert not any(corpus.iterate_file_checks())
        run_review("revoke", "--reason=script")
        assert any(corpus.iterate_file_checks())
    assert scan_texts() == {PLAIN_TEXT}


def test_approval_of_an_absent_file_can_be_revoked(run_review):
    run_review("approve", "redline.pdf")
    Path("data/redline.pdf").rename("absent.pdf")
    run_review("revoke", "redline.pdf")
    Path("absent.pdf").rename("data/redline.pdf")
    assert scan_texts() == {PLAIN_TEXT}


@pytest.mark.parametrize("is_stored", [False, True])
def test_excluded_file_and_its_copy_are_never_shown_or_approved(run_review, caplog, is_stored):
    caplog.set_level(logging.INFO)
    text = " ".join(f"secret{index}" for index in range(300))
    for name in ("Litigation/memo.html", "copy.html"):
        write_file(f"data/{name}", f"<p>{text}{SCRIPT}")
    scan_texts(exclude=["Litigation"] * is_stored)
    caplog.clear()
    flags = ["--exclude=Litigation"] * (not is_stored)
    commands = [["list"], ["show", "--text"], ["show", "--json"], ["approve", "*"], ["revoke", "*"]]
    output = "".join(run_review(*command, *flags) for command in commands) + caplog.text
    assert "redline" in output
    assert [word for word in ("secret", "memo", "copy") if word in output] == []


def test_document_cannot_control_the_terminal(run_review):
    write_file("data/a\x1b[2J\nb.html", f"<p>Müller\x9b2J\N{RIGHT-TO-LEFT OVERRIDE}x{SCRIPT}")
    for command in (["list"], ["show"], ["show", "--json"], ["approve", "*", "--json"], ["revoke", "*"]):
        output = run_review(*command)
        assert output.replace("\n", "").isprintable()
        assert "\nb.html" not in output
    assert "    | Müller\\x9b2J\\u202ex\n" in run_review("show")


def test_approval_needs_a_member_directory(run_review):
    assert "redline" in run_review("list", "--directory=absent")
    with pytest.raises(SparsemergeError, match=r"absent has no member\.toml"):
        run_review("approve", "*", "--directory=absent")
    assert not Path("absent").exists()


def test_damaged_or_newer_approvals_are_an_error(run_review):
    run_review("approve", "*")
    path = Path("member", quarantine.FILE_NAME)
    assert path.stat().st_mode & 0o777 == 0o600
    path.write_text(json.dumps({"format_version": 1, "approvals": json.loads(path.read_text())["approvals"]}))
    assert len(scan_texts()) == 4
    path.write_text(json.dumps({"format_version": 3}))
    with pytest.raises(SparsemergeError, match="format version 3, expected 2"):
        scan_texts()
    path.write_bytes(b"damaged" * 100)
    with pytest.raises(SparsemergeError, match="is damaged"):
        scan_texts()


def test_old_copy_of_the_approvals_undoes_no_revocation(run_review):
    path, copies = Path("member/approvals.json"), []
    for _ in range(2):
        run_review("approve", "terms.html", "redline.pdf")
        assert len(scan_texts()) == 3
        copies.append(path.read_bytes())
        run_review("revoke", "terms.html")
    for content in copies:
        path.write_bytes(content)
        assert len(scan_texts()) == 2
        run_review("approve", "Web/terms.html")
        assert "Terms of the first site" not in scan_texts()
    run_review("approve", "terms.html")
    assert len(scan_texts()) == 4
