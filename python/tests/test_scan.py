import argparse
import errno
import json
import os
import subprocess
import sys
from pathlib import Path
from unittest import mock

import pytest
from scan_arguments import create_arguments

from sparsemerge.commands.scan import add_scan_arguments, open_corpus, run_scan
from sparsemerge.documents.contracts import EXTRACTORS
from sparsemerge.errors import SparsemergeError


@pytest.fixture
def scan_files(tmp_path, monkeypatch, capsys):
    """Returns a function that creates files below `data`, scans them and returns the printed texts."""
    monkeypatch.chdir(tmp_path)

    def run_command(names, *flags):
        for name in names:
            Path("data", name).parent.mkdir(parents=True, exist_ok=True)
            Path("data", name).write_text(name)
        parser = argparse.ArgumentParser()
        add_scan_arguments(parser)
        run_scan(
            parser.parse_args(["--data=data", "--scan-only", *flags], argparse.Namespace(directory=Path("member")))
        )
        assert not Path("member").exists()
        records = list(map(json.loads, capsys.readouterr().out.splitlines()))
        assert all(record["path"] == f"data/{record['text']}" for record in records)
        return [record["text"] for record in records]

    return run_command


def test_deleted_files_are_reported_and_metadata_is_not(scan_files, caplog):
    deleted = ["$Recycle.Bin/S-1/a.txt", "x/.Trash-1000/a.txt", "#recycle/a.txt", "x/~snapshot/a.txt", ".zfs/a.txt"]
    Path("data").mkdir()
    Path("data/link.txt").symlink_to("#recycle/a.txt")
    names = [*deleted, "Thumbs.db", "~$lease.docx", ".~lock.lease.odt#", "._a.txt", "Trash Haulers/a.txt"]
    assert scan_files(names, "--print-text") == ["Trash Haulers/a.txt"]
    assert [" is skipped: " in record.message for record in caplog.records if record.levelname == "WARNING"] == [
        True
    ] * 6


@pytest.mark.parametrize(
    "pattern",
    [
        "Acme [old]",
        "acme*",
        "clients/Acme [old]/",
        "./data/clients",
        "{}/data/clients",
        "*.md",
        "**/b.md",
        "clients\\Acme*",
    ],
)
def test_exclusion_as_people_type_it(scan_files, pattern, tmp_path):
    names = ["a.txt", "clients/Acme [old]/2024/b.md"]
    assert scan_files(names, "--print-text", "--exclude", pattern.format(tmp_path)) == ["a.txt"]


def test_exclusion_that_matches_nothing_is_refused_and_not_stored(tmp_path):
    (tmp_path / "member").mkdir()
    (tmp_path / "acme.txt").write_text("withheld")
    arguments = create_arguments(data=tmp_path, directory=tmp_path / "member", exclude=["acne*"], scan_only=False)
    with pytest.raises(SparsemergeError, match=r"--exclude 'acne\*' matches nothing"), open_corpus(arguments):
        pass
    assert not (tmp_path / "member" / "exclusions.txt").exists()
    (tmp_path / "member" / "exclusions.txt").write_text("acne*\n")
    with pytest.raises(SparsemergeError, match=r"--exclude 'acne\*' matches nothing"), open_corpus(arguments):
        pass


def test_exclusion_inside_an_excluded_directory_is_accepted(scan_files):
    assert scan_files(["a.txt", "acme/b.txt"], "--print-text", "--exclude", "acme", "b.txt") == ["a.txt"]


def test_exclusion_survives_a_restart_without_the_flag(tmp_path):
    (tmp_path / "member").mkdir()
    for name in ("shared", "withheld"):
        (tmp_path / f"{name}.txt").write_text(name)
    for patterns in (["withheld*"], []):
        arguments = create_arguments(data=tmp_path, directory=tmp_path / "member", exclude=patterns, scan_only=False)
        with open_corpus(arguments) as corpus:
            assert list(map(corpus.get_record, corpus.list_passages(is_held_out=False))) == [{"text": "shared"}]


def test_failed_write_keeps_the_stored_exclusions(tmp_path):
    (tmp_path / "member").mkdir()
    (tmp_path / "member" / "exclusions.txt").write_text("acme*\n")
    (tmp_path / "board.txt").write_text("withheld")
    arguments = create_arguments(data=tmp_path, directory=tmp_path / "member", exclude=["board*"], scan_only=False)
    with mock.patch("os.fsync", side_effect=OSError), pytest.raises(OSError), open_corpus(arguments):
        pass
    assert (tmp_path / "member" / "exclusions.txt").read_text() == "acme*\n"


def test_parser_crash_affects_one_file(scan_files, monkeypatch, caplog):
    monkeypatch.setitem(EXTRACTORS, ".pdf", lambda content, path: os._exit(1))
    assert scan_files(["a.txt", "b.pdf", "c.txt"], "--print-text") == ["a.txt", "c.txt"]
    assert "b.pdf' is unreadable: its parser crashed" in caplog.text


def test_directory_named_like_a_lock_file_is_read(scan_files):
    assert scan_files(["J.Lock/a.txt", "a.lock", "__MACOSX/a.txt"], "--print-text") == ["J.Lock/a.txt"]


@pytest.mark.parametrize("flags", [[], ["--exclude", "withheld.txt"]])
def test_directory_that_cannot_be_searched_is_reported(scan_files, monkeypatch, caplog, flags):
    def deny_access(function):  # Permissions do not bind the root user.
        def call_function(path, **options):
            if "/Personnel/" in os.fsdecode(path):
                raise PermissionError(errno.EACCES, "Permission denied")
            return function(path, **options)

        return call_function

    scan_files(["a.txt", "Personnel/a.txt", "Personnel/.old/a.txt", "withheld.txt"])
    for name in ("stat", "lstat"):
        monkeypatch.setattr(os, name, deny_access(getattr(os, name)))
    assert scan_files([], "--print-text", *flags) == ["a.txt", *([] if flags else ["withheld.txt"])]
    assert "Personnel/a.txt' is unreadable" in caplog.text


def test_review_below_the_data_path_does_not_read_itself(tmp_path):
    (tmp_path / "a.txt").write_text("contract")
    with (tmp_path / "review.jsonl").open("wb") as output:
        command = ["prlimit", "--fsize=100000", sys.executable, "-m", "sparsemerge.commands.train"]
        result = subprocess.run(
            [*command, "--data=.", "--print-text"], cwd=tmp_path, stdout=output, stderr=subprocess.PIPE
        )
    assert (tmp_path / "review.jsonl").read_text() == '{"path": "a.txt", "text": "contract"}\n'
    assert result.returncode == 0 and b"'review.jsonl' is skipped" in result.stderr


def test_scan_refuses_a_privacy_budget_that_it_would_not_store(tmp_path):
    (tmp_path / "a.txt").write_text("contract")
    command = [sys.executable, "-m", "sparsemerge.commands.train", "--data=.", "--scan-only", "--epsilon=3"]
    result = subprocess.run(command, cwd=tmp_path, capture_output=True)
    assert result.returncode == 1 and b"does not store --epsilon" in result.stderr
