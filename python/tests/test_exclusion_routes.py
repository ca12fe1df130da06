"""Copies, recycle bins, denied directories and lost lines do not end an exclusion."""

import argparse
import contextlib
import dataclasses
import os
import shutil
import time
from pathlib import Path

import pytest
from test_exclusions import EXCLUSIONS_PATH, PUBLIC, create_link, scan_texts, write_files

from sparsemerge.commands.scan import store_exclusions
from sparsemerge.documents import fingerprints, listing
from sparsemerge.errors import SparsemergeError

DAY_NANOSECONDS = 86_400 * 10**9


@pytest.fixture(autouse=True)
def enter_directory(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    Path("member").mkdir()
    write_files("data/Sales/public.txt")


@pytest.fixture
def birth_times(monkeypatch):
    """Maps a file's text to its birth time. Other files and directories report none."""
    values = {}
    monkeypatch.setattr(
        fingerprints, "_get_birth_time", lambda path: Path(path).is_file() and values.get(Path(path).read_text(), 0)
    )
    return values


@pytest.mark.parametrize("directory", ["#recycle", ".snapshot/hourly.0", "page_files"])
def test_file_from_a_skipped_directory_in_a_covered_one_is_not_read(directory, birth_times):
    write_files(path := f"data/Acme/{directory}/a.txt", "data/Acme/page.html")
    birth_times[path] = 1
    create_link(f"data/Acme/{directory}/shortcut", Path("data/Sales").absolute())
    assert scan_texts("Acme") == PUBLIC
    Path(path).rename("data/b.txt")
    assert scan_texts() == PUBLIC


def test_snapshot_does_not_disguise_a_move_as_a_copy():
    write_files("data/Acme/2024/a.txt")
    shutil.copytree("data/Acme/2024", "data/Acme/.snapshot/2024")
    scan_texts("Acme")
    shutil.copytree("data/Acme/2024", "data/Closed")
    shutil.rmtree("data/Acme/2024")
    with pytest.raises(SparsemergeError, match=r"Closed/a.txt may be a file that --exclude 'Acme'"):
        scan_texts()


@pytest.mark.parametrize(
    ("pattern", "directory", "is_snapshot"),
    [("Backup", "Backup/.snapshots/1", True), (".*", ".zfs/snapshot/daily", True), ("Mount", "Mount", False)],
)
def test_covered_snapshot_does_not_cover_the_current_files(pattern, directory, is_snapshot, monkeypatch):
    """Like a second mount, a snapshot of Btrfs or ZFS has the same inodes and birth times on another device."""
    write_files("data/Clients/a.txt", "data/Clients/deleted.txt")
    simulate_snapshot(monkeypatch, "data/Clients", f"data/{directory}", [f"data/{directory}"])
    Path("data/Clients/deleted.txt").unlink()
    expected_texts = PUBLIC | {"data/Clients/a.txt"} if is_snapshot else PUBLIC
    assert scan_texts(pattern) == expected_texts
    Path("data/Clients/deleted.txt").write_text("restored by a rollback, and edited")
    assert scan_texts() == expected_texts


def simulate_snapshot(monkeypatch, source, destination, device_directories):
    """Copies `source` with its identities. The entries below `device_directories` share a second device."""

    def compute_fingerprints(path):
        identity = fingerprints.compute_path_identity("inode of " + path.replace(destination, source))
        device = int(any(directory in path for directory in device_directories))
        values = {"identity": identity, "birth_time": 1, "device": device}
        return dataclasses.replace(fingerprints.compute_fingerprints(path), **values)

    os.renames(shutil.copytree(source, "copy", symlinks=True), destination)
    monkeypatch.setattr(listing, "compute_fingerprints", compute_fingerprints)


@pytest.mark.parametrize(
    "source",
    [
        "data",
        pytest.param(
            "data/Sales",
            marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="it looks like a second mount"),
        ),
    ],
)
def test_snapshot_with_an_ordinary_name_does_not_cover_the_current_files(source, monkeypatch):
    write_files("data/Acme/a.txt", "data/b.txt")
    simulate_snapshot(monkeypatch, source, "data/Backup/1", ["data/Backup/1"])
    assert scan_texts("Backup", "Acme") == scan_texts() == PUBLIC | {"data/b.txt"}


def test_uncovered_snapshot_does_not_make_a_covered_one_cover_the_current_files(monkeypatch):
    write_files("data/.snapshots/info.txt", "data/Acme/a.txt")
    snapshots = {"data/.snapshots/1": 1, "data/Backup": 2}  # The device of each.
    for destination in snapshots:
        os.renames(shutil.copytree("data", "copy", ignore=shutil.ignore_patterns("1")), destination)

    def compute_fingerprints(path):
        snapshot = next((item for item in snapshots if item in path), "data")
        identity = fingerprints.compute_path_identity("inode of " + path.replace(snapshot, "data"))
        values = {"identity": identity, "birth_time": 1, "device": snapshots.get(snapshot, 0)}
        return dataclasses.replace(fingerprints.compute_fingerprints(path), **values)

    monkeypatch.setattr(listing, "compute_fingerprints", compute_fingerprints)
    assert scan_texts(".*", "Acme") == scan_texts() == PUBLIC


def test_link_within_a_covered_snapshot_does_not_cover_the_current_target(monkeypatch):
    create_link("data/link.txt", "Sales/public.txt")
    simulate_snapshot(monkeypatch, "data", "data/.snapshots/1", ["data/.snapshots/1"])
    assert scan_texts(".*") == scan_texts() == PUBLIC


@pytest.mark.parametrize("mount_point", ["data/-first", "data/last"])
def test_second_mount_of_a_covered_volume_with_a_skipped_name_is_not_read(mount_point, monkeypatch):
    write_files("data/.private/a.txt")
    simulate_snapshot(monkeypatch, "data/.private", mount_point, ["data/.private", mount_point])
    assert scan_texts(".private") == scan_texts() == PUBLIC


@pytest.mark.parametrize(("copy_file", "name"), [(shutil.copy, "a.txt"), (shutil.copy2, "a - Copy.txt")])
def test_copy_is_left_out_and_reported_also_after_an_edit(copy_file, name):
    write_files("data/Acme/a.txt")
    scan_texts("Acme")
    copy_file("data/Acme/a.txt", path := Path("data/Sales", name))
    for _ in range(2):
        assert scan_texts() == PUBLIC
        assert "may be a copy of what --exclude 'Acme' covers" in Path("member/data-problems.log").read_text()
        path.write_text("a revised draft of the copy")


def test_original_of_an_excluded_backup_is_read():
    write_files("data/Backup/old.txt")
    scan_texts("Backup")
    write_files("data/Sales/new.txt")
    shutil.copytree("data/Sales", "data/Backup/Sales")
    for _ in range(2):
        assert scan_texts() == PUBLIC | {"data/Sales/new.txt"}


def test_renamed_file_whose_save_keeps_the_birth_time_stops_the_scan(birth_times):
    write_files("data/Acme/a.txt")
    birth_times.update({"data/Acme/a.txt": 1, "revised": 1})
    scan_texts("Acme")
    Path("data/b.txt").write_text("revised")
    Path("data/Acme/a.txt").unlink()
    with pytest.raises(SparsemergeError, match=r"b.txt may be a file that --exclude 'Acme'"):
        scan_texts()


def test_file_that_moves_between_storing_a_pattern_and_the_first_scan_is_not_read(birth_times):
    write_files("data/Acme/a.txt")
    birth_times["data/Acme/a.txt"] = 1
    store_exclusions(argparse.Namespace(data=Path("data"), directory=Path("member"), exclude=["Acme"]))
    Path("data/Acme/a.txt").rename("data/b.txt")
    assert scan_texts() == PUBLIC


def test_file_from_a_covered_directory_without_permission_is_not_read(birth_times, monkeypatch):
    def list_directory(path):
        if Path(path).name == "Acme":
            raise PermissionError(13, "Permission denied")
        return scandir(path)

    write_files("data/Acme/a.txt")
    birth_times.update({"data/Acme/a.txt": 1, "data/Sales/public.txt": 2, "saved": 2})
    scandir = os.scandir
    with monkeypatch.context() as context:
        context.setattr(os, "scandir", list_directory)
        scan_texts("Acme")
        Path("data/Acme/a.txt").rename("data/b.txt")
        Path("data/saved.tmp").write_text("saved")
        Path("data/saved.tmp").replace("data/Sales/public.txt")
        write_files("data/new.txt")
        birth_times["data/new.txt"] = time.time_ns() + DAY_NANOSECONDS
        for _ in range(2):
            assert scan_texts() == {"saved", "data/new.txt"}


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


def test_start_on_an_unmounted_share_keeps_the_names_of_covered_files():
    write_files("data/Acme/a.txt")
    scan_texts("Acme")
    Path("data").rename("share")
    Path("data").mkdir()
    with pytest.raises(SparsemergeError, match="no contracts"):
        scan_texts()
    Path("share/Sales/a.txt").write_text("revised")
    Path("share/Acme/a.txt").unlink()
    Path("share").replace("data")
    with pytest.raises(SparsemergeError, match=r"Sales/a.txt may be a file that --exclude 'Acme'"):
        scan_texts()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an unmounted share looks like deleted files")
def test_start_with_one_of_two_shares_unmounted_keeps_the_names_of_covered_files():
    write_files("data/Share/Acme/a.txt")
    scan_texts("Acme")
    Path("data/Share").rename("share")
    Path("data/Share").mkdir()
    scan_texts()
    Path("share/a.txt").write_text("revised")
    Path("share/Acme/a.txt").unlink()
    Path("share").replace("data/Share")
    with contextlib.suppress(SparsemergeError):
        assert scan_texts() == PUBLIC
