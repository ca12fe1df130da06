"""An edit of an excluded file reveals neither it nor its copies, and an updated backup spares its original."""

import contextlib
import os
import shutil
import sqlite3
import time
from pathlib import Path

import pytest
from test_changes_during_scan import SECRET, changes
from test_exclusions import PUBLIC, enter_directory, save_by_rename, scan_texts, write_files
from test_share_outages import (
    ORIGINAL,
    PROBLEMS_PATH,
    create_edited_copy,
    has_birth_times,
    unmount_share,
    write_original_and_backup,
)

from sparsemerge.documents import fingerprints
from sparsemerge.documents.exclusion_store import load_exclusions, store_patterns
from sparsemerge.documents.listing import CLOCK_LAG_NANOSECONDS, select_files
from sparsemerge.errors import SparsemergeError

__all__ = ["changes", "enter_directory", "has_birth_times"]

DOWNGRADE_TO_VERSION_1 = """
ALTER TABLE exclusions RENAME TO current;
CREATE TABLE exclusions (
    pattern BLOB PRIMARY KEY, lift_count INTEGER DEFAULT 0, is_lifted INTEGER DEFAULT 0,
    may_have_character_class INTEGER DEFAULT 0, roots TEXT DEFAULT '[]', forms TEXT DEFAULT '[]',
    identities BLOB DEFAULT x'', traits BLOB DEFAULT x'', name_traits BLOB DEFAULT x'',
    denial_time INTEGER DEFAULT 0, other_identities BLOB DEFAULT x'', scan_time INTEGER DEFAULT 0);
INSERT INTO exclusions SELECT pattern, lift_count, is_lifted, may_have_character_class, roots, forms, identities,
    traits, name_traits, denial_time, other_identities, {} FROM current;
DROP TABLE current; DROP TABLE selected_files; PRAGMA user_version = 1;
"""


def wait_for_clock_tick():
    """Returns once a change gets a later time than all earlier changes."""
    (path := Path("clock")).touch()
    start_time = path.stat().st_ctime_ns
    while path.stat().st_ctime_ns == start_time:
        time.sleep(0.01)
        path.touch()


@pytest.mark.parametrize("edit_file", [Path.write_text, save_by_rename])
@pytest.mark.parametrize(
    ("copy_file", "target"), [(shutil.copy, "data/secret.txt"), (shutil.copy2, "data/b.txt"), (shutil.copy2, ORIGINAL)]
)
def test_copy_of_a_file_that_was_edited_since_the_last_scan_is_not_read(edit_file, copy_file, target, has_birth_times):
    write_files(SECRET, ORIGINAL)
    scan_texts("Litigation")
    edit_file(Path(SECRET), "revised")
    copy_file(SECRET, target)
    assert scan_texts() == scan_texts() == PUBLIC | ({ORIGINAL} - {target})
    assert f"{target}' is excluded: it may be a copy" in PROBLEMS_PATH.read_text()


@pytest.mark.parametrize("circumstance", ["template", "later chmod", "new export"])
def test_copy_of_an_edited_file_is_not_taken_for_an_original(circumstance):
    write_files(SECRET, template := "data/Templates/secret.txt")
    if circumstance == "template":
        shutil.copy2(template, SECRET)
    scan_texts("Litigation")
    Path(SECRET).write_text("revised")
    wait_for_clock_tick()
    shutil.copy2(SECRET, "data/Sales")
    wait_for_clock_tick()
    if circumstance == "later chmod":
        Path(SECRET).chmod(0o400)
    data = shutil.copytree("data", "export") if circumstance == "new export" else "data"
    assert scan_texts(data=data) == PUBLIC | {template}


def test_copy_of_a_copy_that_was_edited_since_the_last_scan_is_not_read(has_birth_times):
    save_by_rename(path := create_edited_copy(), "revised again")
    wait_for_clock_tick()
    shutil.copy2(path, "data/b.txt")
    assert scan_texts() == scan_texts() == PUBLIC


@pytest.mark.parametrize("edit_file", [Path.write_text, save_by_rename])
@pytest.mark.parametrize("is_reported", [False, True])
def test_copy_of_an_earlier_version_is_not_read_and_does_not_stop_a_scan(edit_file, is_reported, has_birth_times):
    write_files(SECRET)
    scan_texts("Litigation")
    path = Path(shutil.copy2(SECRET, "data/Sales"))
    if is_reported:
        scan_texts()
    edit_file(Path(SECRET), "revised")
    assert scan_texts() == scan_texts() == PUBLIC
    shutil.copy2(path, "data/b.txt")
    path.unlink()
    assert scan_texts() == PUBLIC


def test_copies_before_and_after_an_edit_are_not_read(has_birth_times):
    write_files(SECRET)
    scan_texts("Litigation")
    shutil.copy2(SECRET, "data/b.txt")
    Path(SECRET).write_text("revised")
    shutil.copy2(SECRET, "data/Sales")
    assert scan_texts() == scan_texts() == PUBLIC


@pytest.mark.xfail(strict=True, raises=SparsemergeError, reason="it looks like a move between file systems")
def test_reported_copy_does_not_stop_a_scan_during_an_outage_of_the_covered_file():
    write_files(SECRET)
    scan_texts("Litigation")
    shutil.copy2(SECRET, "data/Sales")
    assert scan_texts() == PUBLIC
    with unmount_share("Litigation"):
        assert scan_texts() == PUBLIC


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the copy looks like the original of an updated backup")
def test_copy_of_an_edited_file_that_overwrites_a_file_with_its_name_is_not_read():
    write_files(SECRET, "data/Sales/secret.txt")
    scan_texts("Litigation")
    Path(SECRET).write_text("revised")
    shutil.copy2(SECRET, "data/Sales")
    assert scan_texts() == PUBLIC


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the copy looks like the original of a new backup")
def test_copy_of_a_covered_file_that_no_scan_has_seen_is_not_read():
    write_files("data/Litigation/old.txt")
    scan_texts("Litigation")
    write_files(SECRET)
    shutil.copy2(SECRET, "data/Sales")
    assert scan_texts() == PUBLIC


@pytest.mark.parametrize("edit_file", [Path.write_text, save_by_rename])
@pytest.mark.parametrize("circumstance", ["outage", "outdated backup", "second copy", "new export"])
def test_original_of_an_updated_backup_is_read(edit_file, circumstance, has_birth_times):
    if circumstance == "outdated backup":
        write_files(ORIGINAL, "data/Backup/a.txt")
        scan_texts("Backup")
    else:
        write_original_and_backup()
    if circumstance == "outage":
        with unmount_share():
            scan_texts()
    edit_file(Path(ORIGINAL), "revised")
    shutil.copy2(ORIGINAL, "data/Backup")
    Path(ORIGINAL).chmod(0o600)  # Its change time no longer shows that it is older.
    if circumstance == "second copy":
        shutil.copy2(ORIGINAL, "data/Sales")
    data = shutil.copytree("data", "export") if circumstance == "new export" else "data"
    assert scan_texts(data=data) == scan_texts(data=data) == PUBLIC | {"revised"}
    assert "may be a copy" not in PROBLEMS_PATH.read_text()


def test_original_that_moves_to_another_file_system_is_read(has_birth_times):
    write_original_and_backup()
    shutil.copytree("data/Share", "data/Moved")
    shutil.rmtree("data/Share")
    assert scan_texts() == PUBLIC | {ORIGINAL}


@pytest.mark.parametrize("copy_file", [shutil.copy, shutil.copy2])
def test_older_file_that_overwrites_a_covered_one_is_read(copy_file, has_birth_times):
    write_files("data/latest.bak")
    scan_texts("*.bak")
    write_files(ORIGINAL)
    wait_for_clock_tick()
    copy_file(ORIGINAL, "data/latest.bak")
    assert scan_texts() == scan_texts() == PUBLIC | {ORIGINAL}


@pytest.mark.parametrize("is_scanned", [False, True])
@pytest.mark.parametrize("replace_file", [shutil.copy2, os.replace])
def test_original_with_a_preserved_time_is_read_after_it_replaces_a_backup(replace_file, is_scanned, has_birth_times):
    write_files("data/latest.bak")
    scan_texts("*.bak")
    write_files("draft.txt")
    wait_for_clock_tick()
    os.utime("draft.txt", ns=(10**18 + 1000,) * 2)
    shutil.copy2("draft.txt", "data/signed.txt")
    if is_scanned:
        scan_texts()
    wait_for_clock_tick()
    replace_file("draft.txt", "data/latest.bak")
    assert scan_texts() == PUBLIC | {"draft.txt"}
    Path("data/latest.bak").unlink()
    assert scan_texts() == PUBLIC | {"draft.txt"}


def test_used_file_that_is_renamed_after_it_replaces_a_backup_is_read(has_birth_times):
    write_files("data/latest.bak", ORIGINAL)
    os.utime(ORIGINAL, ns=(10**18 + 1000,) * 2)
    scan_texts("*.bak")
    shutil.copy2(ORIGINAL, "data/latest.bak")
    Path(ORIGINAL).rename("data/signed.txt")
    assert scan_texts() == scan_texts() == PUBLIC | {ORIGINAL}


@pytest.mark.parametrize(("nanoseconds", "other_paths"), [(0, set()), (4_000_000, PUBLIC)])
def test_unrelated_file_with_the_size_and_time_of_an_exported_one_is_read(nanoseconds, other_paths, has_birth_times):
    write_files(SECRET, ORIGINAL)
    scan_texts("Litigation")
    save_by_rename(SECRET, "secret")
    save_by_rename(ORIGINAL, "public")
    export_time = (int(time.time()) + 1) * 10**9 + nanoseconds
    for path in (SECRET, ORIGINAL, *other_paths):
        os.utime(path, ns=(export_time, export_time))
    assert scan_texts() == scan_texts() == PUBLIC | {"public"}


@pytest.mark.parametrize(
    "name",
    [
        "secret.txt",
        pytest.param("b.txt", marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="it looks unrelated")),
    ],
)
def test_copy_of_an_edited_file_with_a_time_in_whole_seconds_is_not_read(name):
    write_files(SECRET)
    scan_texts("Litigation")
    Path(SECRET).write_text("revised")
    os.utime(SECRET, (int(time.time()) + 1,) * 2)
    shutil.copy2(SECRET, f"data/{name}")
    assert scan_texts() == PUBLIC


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the copy looks like the original of an updated backup")
def test_copy_of_an_edit_that_is_synchronized_after_a_later_scan_is_not_read():
    write_files(SECRET)
    scan_texts("Litigation")
    Path(SECRET).write_text("revised")
    os.utime(SECRET, ns=(10**18 + 1000,) * 2)
    shutil.copy2(SECRET, "data/Sales")
    assert scan_texts() == PUBLIC


@pytest.mark.parametrize("data", ["data/Litigation/Other", "data/Litigation/Other/memo.bak", "data/old.bak"])
def test_copy_of_an_edit_is_not_read_after_a_scan_of_a_narrower_root(data, has_birth_times):
    write_files(source := "data/Litigation/secret.bak", "data/Litigation/Other/memo.bak", "data/old.bak")
    scan_texts(pattern := "*.bak" if data.endswith(".bak") else "Litigation")
    Path(source).write_text("revised")
    shutil.copy2(source, "data/Sales/b.txt")
    time.sleep(2 * CLOCK_LAG_NANOSECONDS / 10**9)
    list(select_files(Path(data), [pattern], Path("member"), is_review=False))
    assert scan_texts() == PUBLIC


@pytest.mark.parametrize("data", ["data", "data/Sales"])
def test_copy_of_an_edit_is_not_read_after_a_scan_that_saw_only_the_copy(data, has_birth_times):
    write_files(SECRET)
    scan_texts("Litigation")
    wait_for_clock_tick()
    Path(SECRET).write_text("revised")
    shutil.copy2(SECRET, "data/Sales/b.txt")
    with unmount_share("Litigation") if data == "data" else contextlib.nullcontext():
        scan_texts(data=data)
    assert scan_texts() == scan_texts() == PUBLIC


@pytest.mark.parametrize("change_root", [shutil.move, shutil.copytree])
def test_moved_and_saved_file_stops_a_scan_below_another_real_path_of_the_root(change_root, has_birth_times):
    write_files(SECRET, "data/Litigation/other.txt")
    scan_texts("Litigation")
    save_by_rename(Path(SECRET).rename("data/Sales/secret.txt"), "revised")
    change_root("data", "export")
    for _ in range(2):
        with pytest.raises(SparsemergeError, match=r"Sales/secret.txt may be a file that --exclude 'Litigation'"):
            scan_texts(data="export")
    assert scan_texts("Sales/secret.txt", data="export") == scan_texts(data="export") == PUBLIC


@pytest.mark.parametrize("circumstance", ["older file", "name is still covered", "name was shared"])
def test_name_of_a_covered_file_alone_does_not_stop_a_scan_below_another_root(circumstance, has_birth_times):
    write_files(SECRET, *(["data/secret.txt"] if circumstance == "name was shared" else []))
    scan_texts("Litigation")
    covered_name = "secret.txt" if circumstance == "name is still covered" else "other.txt"
    write_files(path := "other/secret.txt", f"other/Litigation/{covered_name}")
    if circumstance == "older file":
        os.utime(path, (1, 1))
    assert scan_texts(data="other") == scan_texts(data="other") == {path}


def test_name_of_a_covered_file_outside_a_narrower_root_does_not_stop_a_scan(has_birth_times):
    write_files(SECRET, "data/Sales/Litigation/other.txt")
    scan_texts("Litigation")
    write_files(path := "data/Sales/secret.txt")
    assert scan_texts(data="data/Sales") == PUBLIC | {path}


def test_database_of_version_1_keeps_its_records(has_birth_times):
    write_files(SECRET)
    scan_texts("Litigation")
    (expected,), path = load_exclusions(Path("member"), ["Litigation"]), Path("member/covered-files.sqlite")
    with contextlib.closing(sqlite3.connect(path)) as database:
        database.executescript(DOWNGRADE_TO_VERSION_1.format(*expected.scan_times.values()))
    expected_content = path.read_bytes()
    list(select_files(Path("data"), ["Litigation"], Path("member"), is_review=True))
    assert path.read_bytes() == expected_content
    for expected_version in (1, 2):
        assert vars(load_exclusions(Path("member"), ["Litigation"])[0]) == vars(expected)
        with contextlib.closing(sqlite3.connect(path)) as database:
            assert database.execute("PRAGMA user_version").fetchone() == (expected_version,)
        store_patterns(Path("member"), [])
    shutil.copy2(SECRET, "data/b.txt")
    assert scan_texts() == PUBLIC


def test_exported_form_with_the_size_and_time_of_a_covered_one_is_read(has_birth_times):
    write_files(SECRET, ORIGINAL)
    scan_texts("Litigation")
    export_time = (int(time.time()) + 1) * 10**9
    for path, text, tick_count in [(SECRET, "form 1", 1), (ORIGINAL, "form 2", 1), ("data/form.txt", "form 3", 2)]:
        save_by_rename(path, text)
        os.utime(path, ns=(export_time + tick_count * 4_000_000,) * 2)
    assert scan_texts() == scan_texts() == PUBLIC | {"form 2", "form 3"}


def test_copy_with_the_same_name_does_not_reveal_a_renamed_copy(has_birth_times):
    write_files(SECRET)
    scan_texts("Litigation")
    Path(SECRET).write_text("revised")
    shutil.copy2(SECRET, "data/b.txt")
    os.utime(shutil.copy(SECRET, "data/secret.txt"), ns=(Path(SECRET).stat().st_mtime_ns + 50_000_000,) * 2)
    assert scan_texts() == scan_texts() == PUBLIC


def test_reported_copy_does_not_stop_a_scan_after_the_covered_file_is_renamed():
    if not fingerprints.compute_fingerprints("data").is_permanent:
        pytest.skip("the file system reports no birth times")
    write_files(SECRET)
    scan_texts("Litigation")
    shutil.copy2(SECRET, "data/Sales")
    scan_texts()
    Path(SECRET).rename("data/Litigation/final.txt")
    assert scan_texts() == scan_texts() == PUBLIC


def test_copy_of_a_covered_file_that_was_moved_and_saved_is_not_read():
    write_files("data/Litigation/Open/memo.txt")
    scan_texts("Litigation")
    path = Path("data/Litigation/Open").rename("data/Litigation/Closed") / "memo.txt"
    save_by_rename(path, "revised")
    shutil.copy2(path, "data/Sales")
    assert scan_texts() == PUBLIC


@pytest.fixture(params=[True, False], ids=["birth times", "no birth times"])
def has_exact_birth_times(request, monkeypatch):
    """Unlike has_birth_times, keeps their order."""
    if not request.param:
        monkeypatch.setattr(fingerprints, "_get_birth_time", lambda path: 0)


def save_and_copy_file(path, copy_file, target):
    Path("old inode").hardlink_to(path)  # Without birth times, a reused inode with the same name counts as a move.
    wait_for_clock_tick()
    save_by_rename(path, "revised")
    wait_for_clock_tick()
    copy_file(path, target)


@pytest.mark.parametrize(
    ("directory", "copy_file", "name"),
    [
        ("Closed", shutil.copy, "memo.txt"),
        ("Closed", shutil.copy2, "b.txt"),
        ("New", shutil.copy, "memo.txt"),
        ("New", shutil.copy2, "memo.txt"),
        pytest.param(
            *("New", shutil.copy2, "b.txt"),
            marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="it looks like a rotating export"),
        ),
    ],
)
def test_copy_of_a_file_that_was_saved_in_another_directory_is_not_read(
    directory, copy_file, name, has_exact_birth_times
):
    write_files(old_path := "data/Litigation/Open/memo.txt", "data/Litigation/Closed/other.txt")
    scan_texts("Litigation")
    os.renames(old_path, path := f"data/Litigation/{directory}/memo.txt")
    save_and_copy_file(path, copy_file, f"data/Sales/{name}")
    assert scan_texts() == scan_texts() == PUBLIC
    assert f"Sales/{name}' is excluded: it may be a copy" in PROBLEMS_PATH.read_text()


@pytest.mark.parametrize("moved_path", ["{}", "{}/memo.txt"])
def test_copy_of_a_moved_and_saved_file_with_a_common_name_is_not_read(moved_path):
    if not fingerprints.compute_fingerprints("data").is_permanent:
        pytest.skip("the file system reports no birth times")
    write_files("data/Litigation/Open/memo.txt", "data/Litigation/Other/memo.txt")
    scan_texts("Litigation")
    os.renames(moved_path.format("data/Litigation/Open"), moved_path.format("data/Litigation/Closed"))
    save_and_copy_file("data/Litigation/Closed/memo.txt", shutil.copy2, "data/Sales")
    assert scan_texts() == scan_texts() == PUBLIC


def test_original_is_read_if_its_backup_has_the_name_of_a_deleted_backup(has_exact_birth_times):
    write_files("data/Backup/1/a.txt")
    scan_texts("Backup")
    write_files("download/a.txt")
    for source, target in [("download", "data/Share"), ("data/Share", "data/Backup/2")]:
        wait_for_clock_tick()
        shutil.copytree(source, target)
    shutil.rmtree("data/Backup/1")
    assert scan_texts() == scan_texts() == PUBLIC | {"download/a.txt"}


@pytest.mark.parametrize("has_outage", [False, True])
@pytest.mark.parametrize(
    ("archived_path", "published_path"), [("{}.txt", "{}.txt"), ("{}/a.txt", "{}.txt"), ("{}/a.txt", "{}/a.txt")]
)
def test_export_that_is_published_from_an_excluded_archive_is_read(
    archived_path, published_path, has_outage, has_exact_birth_times
):
    for index in range(3):
        old_paths = [*Path("data/Archive").glob("*"), *Path("data/Share").glob("*")]
        write_files(source := f"data/Archive/{archived_path.format(index)}")
        Path(source).write_text(text := "export" + "!" * index)
        wait_for_clock_tick()
        (target := Path("data/Share", published_path.format(index))).parent.mkdir(parents=True, exist_ok=True)
        shutil.copy2(source, target)
        for path in old_paths:
            path.rename(f"deleted {path.parent.name} {index}")  # Keeps the inodes from being reused.
        assert scan_texts("Archive") == PUBLIC | {text}
        if has_outage:
            with unmount_share():
                scan_texts()


def test_scan_of_one_covered_file_does_not_exclude_its_name_below_another_root(has_birth_times):
    write_files(SECRET, "data/secret.txt")
    scan_texts("Litigation")
    list(select_files(Path(SECRET), ["Litigation"], Path("member"), is_review=False))
    assert scan_texts() == PUBLIC | {"data/secret.txt"}


@pytest.mark.parametrize("is_copy", [False, True])
def test_file_that_moves_during_a_scan_stays_excluded_after_a_save(is_copy, changes, has_birth_times):
    scan_texts("Litigation")
    source = Path(shutil.copy2(SECRET, "data/copy.txt") if is_copy else SECRET)
    if is_copy:
        scan_texts()
        source.write_text("an edited copy")
    changes.append(lambda: source.rename("data/b.txt"))
    assert scan_texts() == PUBLIC
    assert "b.txt' is excluded" in PROBLEMS_PATH.read_text()
    save_by_rename("data/b.txt", "revised")
    assert scan_texts() == PUBLIC


def test_review_does_not_store_a_move_during_it(changes):
    scan_texts("Litigation")
    expected_content = Path("member/covered-files.sqlite").read_bytes()
    changes.append(lambda: Path(SECRET).rename("data/b.txt"))
    list(select_files(Path("data"), ["Litigation"], Path("member"), is_review=True))
    assert Path("member/covered-files.sqlite").read_bytes() == expected_content


def test_file_that_reuses_a_covered_inode_during_a_scan_is_read_by_the_next_one(changes, monkeypatch):
    monkeypatch.setattr(fingerprints, "_get_birth_time", lambda path: 0)
    changes.append(lambda: Path(SECRET).rename("data/b.txt").write_text("unrelated"))
    scan_texts("Litigation")
    assert scan_texts() == PUBLIC | {"unrelated"}


@pytest.mark.parametrize("create_file", [os.link, shutil.copy2])
def test_saved_file_stays_excluded_below_another_real_path_of_the_root(create_file, has_birth_times):
    write_files(SECRET)
    scan_texts("Litigation")
    create_file(SECRET, "data/Sales/b.txt")
    assert scan_texts() == PUBLIC
    Path(SECRET).unlink()
    save_by_rename("data/Sales/b.txt", "revised")
    assert scan_texts(data=Path("data").rename("mount")) == PUBLIC


def test_scan_of_a_covered_root_does_not_exclude_the_same_paths_below_another_root(has_birth_times):
    write_files("data/Litigation/2024/Sales/public.txt")
    scan_texts("Litigation")
    list(select_files(Path("data/Litigation/2024"), ["Litigation"], Path("member"), is_review=False))
    assert scan_texts() == PUBLIC


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a scan takes the new file for an edit")
def test_running_trainer_does_not_read_a_withdrawn_file_that_is_saved_again_before_its_scan():
    write_files(SECRET, ORIGINAL)
    scan_texts("Litigation")
    Path(ORIGINAL).rename("data/Litigation/a.txt")
    Path(ORIGINAL).write_text("a privileged revision")
    assert scan_texts(adds_files=False) == scan_texts(adds_files=False) == PUBLIC


@pytest.mark.parametrize(
    ("keep_version", "name", "adds_files"),
    [(os.rename, "a.txt", True), (os.rename, "a.bak", False), (shutil.copy2, "a.txt", False)],
)
def test_new_version_is_read_if_the_old_one_is_kept_in_an_excluded_directory(keep_version, name, adds_files):
    write_files("data/Archive/old.txt", ORIGINAL)
    scan_texts("Archive")
    wait_for_clock_tick()
    keep_version(ORIGINAL, f"data/Archive/{name}")
    Path(ORIGINAL).write_text("revised")
    assert scan_texts(adds_files=adds_files) == PUBLIC | {"revised"}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it looks like a copy that preceded a chmod")
def test_original_that_is_newer_than_the_last_scan_is_read_after_it_replaces_an_excluded_file():
    write_files(SECRET)
    scan_texts("Litigation")
    write_files("draft.txt")
    for source, target in [("draft.txt", "data/signed.txt"), ("data/signed.txt", SECRET)]:
        wait_for_clock_tick()
        shutil.copy2(source, target)
    assert scan_texts() == PUBLIC | {"draft.txt"}


def test_exported_form_with_the_name_size_and_time_of_a_covered_one_is_read(has_birth_times):
    write_files(SECRET, existing := "data/Sales/secret.txt")
    scan_texts("Litigation")
    write_files(added := "data/Added/secret.txt")
    export_time = (int(time.time()) + 1) * 10**9
    for path, text, tick_count in [(SECRET, "form 1", 1), (added, "form 2", 1), (existing, "form 3", 2)]:
        Path(path).write_text(text)  # Without birth times, a reused inode with the same name counts as a move.
        os.utime(path, ns=(export_time + tick_count * 4_000_000,) * 2)
    assert scan_texts() == scan_texts() == PUBLIC | {"form 2", "form 3"}
