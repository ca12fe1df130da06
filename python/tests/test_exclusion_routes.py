"""Recycle bins, early moves and lost lines do not end an exclusion."""

import shutil
from pathlib import Path

import pytest
from scan_arguments import create_arguments
from test_exclusions import EXCLUSIONS_PATH, PUBLIC, create_link, scan_texts, write_files

from sparsemerge.commands.scan import store_exclusions
from sparsemerge.errors import SparsemergeError


@pytest.fixture(autouse=True)
def enter_directory(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    Path("member").mkdir()
    write_files("data/Sales/public.txt")


@pytest.mark.parametrize("directory", ["#recycle", ".snapshot/hourly.0", "page_files"])
def test_file_from_a_skipped_directory_in_a_covered_one_is_not_read(directory):
    write_files(path := f"data/Acme/{directory}/a.txt", "data/Acme/page.html")
    create_link(f"data/Acme/{directory}/shortcut", Path("data/Sales").absolute())
    assert scan_texts("Acme") == PUBLIC
    Path(path).rename("data/b.txt")
    assert scan_texts() == PUBLIC


def test_file_that_moves_between_storing_a_pattern_and_the_first_scan_is_not_read():
    write_files("data/Acme/a.txt")
    store_exclusions(create_arguments(data=Path("data"), directory=Path("member"), exclude=["Acme"]))
    shutil.copy("data/Acme/a.txt", "data/b.txt")
    Path("data/Acme/a.txt").unlink()
    assert scan_texts() == PUBLIC


def test_line_that_is_lost_after_a_start_on_an_unmounted_share_is_not_lifted():
    EXCLUSIONS_PATH.write_text("Acme\n")
    with pytest.raises(SparsemergeError, match="'Acme' matches nothing"):
        scan_texts()
    write_files("data/Acme/a.txt")
    EXCLUSIONS_PATH.write_text("")
    with pytest.raises(SparsemergeError, match="'Acme', so withheld contracts would be read"):
        scan_texts()


def test_restored_file_does_not_lift_a_line_that_was_edited_back():
    write_files("data/Acme/a.txt")
    scan_texts("Acme")
    EXCLUSIONS_PATH.write_text("lifted: Acme\n")
    assert scan_texts() == PUBLIC | {"data/Acme/a.txt"}
    EXCLUSIONS_PATH.write_text("Acme\n")
    assert scan_texts() == PUBLIC
    current_content = EXCLUSIONS_PATH.read_text()
    EXCLUSIONS_PATH.write_text("lifted: Acme\n")
    with pytest.raises(SparsemergeError, match="'Acme', so withheld contracts would be read"):
        scan_texts()
    EXCLUSIONS_PATH.write_text(f"lifted: {current_content}")
    assert scan_texts() == PUBLIC | {"data/Acme/a.txt"}
