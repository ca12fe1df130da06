"""A file that an exclusion has covered is not read by any route."""

import contextlib
import os
import random
import shutil
import sqlite3
from pathlib import Path

import pytest
from scan_arguments import create_arguments

from sparsemerge.commands.scan import open_corpus
from sparsemerge.documents import identities
from sparsemerge.documents.selection import Selection
from sparsemerge.errors import SparsemergeError

EXCLUSIONS_PATH = Path("member/exclusions.txt")
FILE_KEYS = {}  # Of the last scan, by member directory.


@pytest.fixture(autouse=True)
def enter_directory(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    Path("member").mkdir()
    write_files("data/Sales/public.txt")


@pytest.fixture(params=["birth times", "no birth times"])
def has_birth_times(request, monkeypatch):
    if request.param == "no birth times":
        monkeypatch.setattr(identities, "_get_birth_time", lambda path: 0)
    return identities._get_birth_time("member")


def write_files(*paths):
    """The text of each file is its first path."""
    for path in map(Path, paths):
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_text(str(path))


def create_link(path, target):
    Path(path).parent.mkdir(parents=True, exist_ok=True)
    Path(path).symlink_to(target)


def scan_texts(*patterns, data="data", directory="member", adds_files=True, **flags):
    roots = [Path(root) for root in (data if isinstance(data, list) else [data])]
    arguments = create_arguments(data=roots, directory=Path(directory), exclude=list(patterns), **flags)
    file_keys = None if adds_files else FILE_KEYS[Path(directory).resolve()]
    with open_corpus(arguments, file_keys) as corpus:
        FILE_KEYS[Path(directory).resolve()] = corpus.list_file_keys()
        return {corpus.get_record(key)["text"] for side in (False, True) for key in corpus.list_passages(side)}


PUBLIC = {"data/Sales/public.txt"}


@pytest.mark.parametrize("link", ["data/Active/acme", "data/Zoo/acme"])
@pytest.mark.parametrize("pattern", ["Clients/*/Privileged", "acme/Privileged", "{link}/Priv*", "{root}/{link}/Priv*"])
def test_pattern_covers_each_route_of_a_directory(link, pattern, tmp_path):
    write_files("data/Clients/Acme Inc/Privileged/a.txt", "data/Clients/Acme Inc/b.txt")
    create_link(link, "../Clients/Acme Inc")
    assert scan_texts(pattern.format(link=link, root=tmp_path)) == PUBLIC | {"data/Clients/Acme Inc/b.txt"}


@pytest.mark.parametrize("name", ["Litigation", "#recycle", "page_files"])
def test_link_through_a_linked_directory_is_not_followed(name):
    write_files("volume/case/a.txt", "data/Litigation.txt")
    Path("data/page.html").touch()
    create_link(f"data/{name}", "../volume")
    create_link("data/Access/shortcut", f"../{name}/case")
    assert scan_texts("Litigation*") == PUBLIC


def test_other_links_to_covered_files_are_not_read(has_birth_times):
    write_files("data/Litigation/a.txt", "data/Store/1.txt", "volume/b.txt")
    Path("data/hard.txt").hardlink_to("data/Litigation/a.txt")
    create_link("data/Litigation/view.txt", "../Store/1.txt")
    create_link("data/Litigation/old", "../../volume")
    create_link("data/Archive", "../volume")
    create_link("data/Litigation/parent", "..")
    create_link("data/loop", "loop")
    assert scan_texts("Litigation") == PUBLIC


def test_stored_pattern_applies_to_another_data_path_and_working_directory(tmp_path, monkeypatch):
    write_files("data/Clients/Acme/2024/a.txt", "data/Clients/b.txt")
    assert scan_texts("data/Clients/A*") == PUBLIC | {"data/Clients/b.txt"}
    write_files("data/Clients/Apex/2024/new.txt")
    monkeypatch.chdir("member")
    assert scan_texts(data="../data/Clients", directory=".") == {"data/Clients/b.txt"}
    with pytest.raises(SparsemergeError, match="no contracts"):
        scan_texts(data="../data/Clients/Apex/2024", directory=".")


def test_absolute_pattern_applies_to_a_copy_of_the_share(tmp_path):
    write_files("data/Acme/a.txt")
    scan_texts(f"{tmp_path}/data/Acme")
    write_files("data/Acme/new.txt")
    assert scan_texts(data=shutil.copytree("data", "mount")) == PUBLIC


def test_pattern_does_not_match_above_the_data_path(tmp_path):
    write_files(f"data/{tmp_path.name}/a.txt")
    assert scan_texts(f"*{tmp_path.name}*") == PUBLIC


def test_moved_directory_stays_excluded(has_birth_times):
    write_files("data/Active/Acme/a.txt", "data/Active/Acme/b.txt")
    scan_texts("Active/Acme")
    os.renames("data/Active/Acme", "data/Closed/Acme (closed)")
    Path("data/Closed/Acme (closed)/a.txt").write_text("edited")
    write_files("data/Closed/Acme (closed)/new.txt")
    for _ in range(2):
        assert scan_texts() == PUBLIC


def save_by_rename(path, text):
    """Replaces the inode, as Word does."""
    Path("saved.tmp").write_text(text)
    Path("saved.tmp").replace(path)


@pytest.mark.parametrize("route", ["move", "symbolic link", "hard link"])
def test_covered_file_stays_excluded_when_a_save_replaces_its_inode(route, has_birth_times):
    write_files("data/Acme/a.txt")
    scan_texts("Acme")
    if route == "hard link":
        Path("data/b.txt").hardlink_to("data/Acme/a.txt")
    else:
        Path("data/Acme/a.txt").rename("data/b.txt")
    if route == "symbolic link":
        create_link("data/Acme/link.txt", "../b.txt")
    assert scan_texts() == PUBLIC
    shutil.rmtree("data/Acme")
    save_by_rename("data/b.txt", "revised")
    assert scan_texts() == PUBLIC


def test_name_of_a_covered_file_excludes_no_other_file(has_birth_times):
    write_files("data/Acme/public.txt", "data/Acme/a.txt", "data/Acme/b.txt", "other data/b.txt")
    scan_texts("Acme")
    assert scan_texts(data="other data") == {"other data/b.txt"}
    write_files("data/Sales/a.txt")
    assert scan_texts() == PUBLIC | {"data/Sales/a.txt"}
    shutil.rmtree("data/Acme")
    assert scan_texts() == PUBLIC | {"data/Sales/a.txt"}
    write_files("data/Sales/b.txt")
    assert scan_texts() == PUBLIC | {"data/Sales/a.txt", "data/Sales/b.txt"}


def test_skipped_directory_in_a_covered_one_stays_excluded_after_a_move():
    write_files("data/Acme/Snapshots/a.txt")
    if not identities._get_birth_time("member"):
        pytest.skip("a directory has no permanent identity without birth times")
    scan_texts("Acme")
    Path("data/Acme/Snapshots").rename("data/Evidence")
    assert scan_texts() == PUBLIC


def test_line_of_an_earlier_release_whose_directory_was_deleted_names_its_file():
    EXCLUSIONS_PATH.write_text("Acme\n")
    with pytest.raises(SparsemergeError, match=r"'Acme' matches nothing.*member/exclusions.txt"):
        scan_texts("Acme")
    EXCLUSIONS_PATH.write_text("lifted: Acme\n")
    assert scan_texts() == PUBLIC


def test_skipped_backup_and_its_deletion_do_not_affect_other_files(has_birth_times):
    shutil.copytree("data/Sales", "data/Backup")
    write_files("data/Backup/old.txt")
    assert scan_texts(skip=["Backup"]) == scan_texts() == PUBLIC
    shutil.rmtree("data/Backup")
    write_files(*(new_paths := {f"data/New/{index}.txt" for index in range(5)}))  # They may reuse the inodes.
    assert scan_texts() == PUBLIC | new_paths


def test_running_trainer_drops_and_rereads_files_but_adds_none():
    write_files("data/changed.txt", "data/removed.txt")
    scan_texts()
    write_files("data/added.txt")
    Path("data/removed.txt").unlink()
    Path("data/changed.txt").write_text("new text")
    for _ in range(2):
        assert scan_texts(adds_files=False) == PUBLIC | {"new text"}
        assert "added.txt' is skipped" in Path("member/data-problems.log").read_text()
    assert scan_texts() == PUBLIC | {"new text", "data/added.txt"}


def test_lines_as_editors_save_them():
    write_files("data/a lease.txt", "data/b lease.txt", "data/c /a.txt")
    EXCLUSIONS_PATH.write_bytes("\ufeffa lease.txt\r\n\r\n b lease.txt\u00a0 \r\nc ".encode())
    assert scan_texts() == PUBLIC
    EXCLUSIONS_PATH.write_text("a lease.txt", "utf-16")
    with pytest.raises(SparsemergeError, match="save it as UTF-8"):
        scan_texts()


def test_mistyped_line_stops_the_scan_until_it_is_corrected():
    write_files("data/Acme/a.txt")
    EXCLUSIONS_PATH.write_text("Acne\n")
    with pytest.raises(SparsemergeError, match="'Acne' matches nothing"):
        scan_texts()
    EXCLUSIONS_PATH.write_text("Acme\n")
    with pytest.raises(SparsemergeError, match="add a new line such as `lifted: Acne`"):
        scan_texts()
    EXCLUSIONS_PATH.write_text("Acme\nlifted: Acne\n")
    assert scan_texts() == PUBLIC


def test_brackets_are_literal_and_case_is_folded():
    write_files("data/[Privileged] a.txt", "data/WEISS b.txt", "data/Weiß c.txt", "data/Groß.txt", "data/lease.txt")
    assert scan_texts("[Privileged]*", "Weiß*", "gro?.txt") == scan_texts() == PUBLIC | {"data/lease.txt"}


def test_character_class_of_an_earlier_release_stops_the_scan():
    write_files("data/2019/a.txt", "data/Acme [old]/a.txt")
    EXCLUSIONS_PATH.write_text("201[89]*\nAcme [old]\n")
    for _ in range(2):
        with pytest.raises(SparsemergeError, match=r"^--exclude '201\[89]\*' matches nothing.*only \* and \? are wild"):
            scan_texts()
    EXCLUSIONS_PATH.write_text("lifted: 201[89]*\n201?*\nAcme [old]\n")
    assert scan_texts() == PUBLIC


@pytest.mark.parametrize("is_restored", [False, True])
def test_lost_line_is_refused_until_it_is_passed_again_or_lifted(is_restored):
    write_files("data/Litigation/a.txt", "data/Acme/a.txt")
    scan_texts("Litigation")
    old_content = EXCLUSIONS_PATH.read_text()
    for _ in range(2):  # The second time, the restored file has a line that lifted the pattern earlier.
        EXCLUSIONS_PATH.write_text(f"{old_content}Acme\n")
        assert scan_texts("Litigation") == PUBLIC
        EXCLUSIONS_PATH.write_text(old_content) if is_restored else EXCLUSIONS_PATH.unlink()
        with pytest.raises(SparsemergeError, match="'Acme', so withheld contracts would be read"):
            scan_texts("Litigation")
        assert EXCLUSIONS_PATH.exists() == is_restored
        assert scan_texts("Litigation", "Acme") == PUBLIC
        EXCLUSIONS_PATH.write_text(old_content := EXCLUSIONS_PATH.read_text().replace("\nAcme", "\nlifted: Acme"))
        assert scan_texts("Litigation") == PUBLIC | {"data/Acme/a.txt"}


def test_lost_or_damaged_database_names_the_fix():
    write_files("data/Acme/a.txt")
    scan_texts("Acme")
    path = Path("member/covered-files.sqlite")
    for damage_database in (path.unlink, lambda: path.write_bytes(b"damaged" * 1000)):
        damage_database()
        with pytest.raises(SparsemergeError, match=r"replace covered-files\.sqlite with an empty file"):
            scan_texts()
    path.write_bytes(b"")
    assert scan_texts() == PUBLIC


def list_entries(top):
    """Does not follow links."""
    return sorted(Path(parent, name) for parent, *groups in os.walk(top) for names in groups for name in names)


def change_share(generator, name):
    """Applies one random link, move, rename or edit. Returns its description."""
    entries = [path for top in ("data", "volume") for path in list_entries(top)]
    directories = [Path("data"), Path("volume"), *(path for path in entries if path.is_dir() and not path.is_symlink())]
    source, parent = generator.choice(entries), generator.choice(directories)
    target = parent / generator.choice([source.name, f"{generator.choice('AZ')}{name}{source.suffix}"])
    kind = generator.choice(["symbolic link", "hard link", "move", "move", "move by copying", "touch"])
    is_file = source.is_file() and not source.is_symlink()
    if os.path.lexists(target) or (kind.startswith("move") and parent.is_relative_to(source)):
        return "nothing"
    if kind == "symbolic link":
        target.symlink_to(generator.choice([source.absolute(), os.path.relpath(source, parent)]))
    elif kind == "hard link" and is_file:
        target.hardlink_to(source)
    elif kind == "move":
        source.rename(target)
    elif kind == "move by copying" and is_file and source.stat().st_nlink == 1:
        shutil.copy2(source, target)
        source.unlink()
    elif kind == "touch":
        Path("data/Sales/public.txt" if Path("data/Sales/public.txt").exists() else "volume/touched.txt").touch()
    return f"{kind} of {source} to {target}"


@pytest.mark.parametrize("seed", range(12))
def test_no_sequence_of_changes_and_losses_reveals_excluded_text(seed, has_birth_times, tmp_path, monkeypatch):
    generator, patterns = random.Random(seed), ["Litigation", "Clients/*/Privileged", "data/Sales/secret*"]
    names = [
        "volume/Cases/secret",
        "data/Clients/Acme/Privileged/2024/secret",
        "data/Sales/secret",
        "data/Clients/open",
    ]
    paths = [f"{name} {index}.txt" for name in names for index in range(2)]
    write_files(*paths)
    for index, path in enumerate(paths):
        os.utime(path, (index, index))
    create_link("data/Litigation", "../volume/Cases")
    scan_texts(patterns[0])
    old_exclusions = EXCLUSIONS_PATH.read_bytes()
    assert scan_texts(*patterns) == PUBLIC | set(paths[-2:])
    history, completed_count = [], 0
    for step in range(25):
        history += [change_share(generator, f"{step}-{index}") for index in range(generator.randint(1, 2))]
        for path in list_entries("."):  # A relative link that has moved can lead to the files of other tests.
            if not Path(os.path.realpath(path)).is_relative_to(tmp_path):
                path.unlink()
        lost_path = Path(
            "member", generator.choice(["exclusions.txt", "corpus.sqlite", "covered-files.sqlite", *"xyz"])
        )
        lost_content = lost_path.read_bytes() if lost_path.exists() else None
        lost_path.unlink(missing_ok=True)
        if lost_path == EXCLUSIONS_PATH and generator.random() < 0.5:
            lost_path.write_bytes(old_exclusions)
        data = generator.choice([Path("data")] * 30 + [path for path in list_entries("data") if path.is_dir()])
        flags, adds_files = generator.sample(patterns, generator.randint(0, 3)), generator.random() < 0.8
        working_directory = generator.choice([".", "volume", "data"])
        history.append(f"scan of {data} in {working_directory} with {flags} and without {lost_path}")
        with monkeypatch.context() as context:
            context.chdir(working_directory)
            with contextlib.suppress(SparsemergeError):
                scan_texts(*flags, data=tmp_path / data, directory=tmp_path / "member", adds_files=adds_files)
                completed_count += 1
        with contextlib.closing(sqlite3.connect("member/corpus.sqlite")) as database:
            assert not database.execute("SELECT 1 FROM slots WHERE instr(content, 'secret')").fetchall(), history
        if lost_content is not None and lost_path.name != "corpus.sqlite":
            lost_path.write_bytes(lost_content)
    assert completed_count


@pytest.mark.parametrize(
    "pattern",
    [
        "Litigation/*",
        "Litigation/**",
        "litigation/*.txt",
        "Lit*case*.txt",
        "data/EU/Litigation/**/case*",
        "*/Litigation/*t",
    ],
)
@pytest.mark.parametrize("route", ["rename", "subdirectory", "narrower data", "link", "linked directory"])
def test_wildcard_covers_new_files_of_a_moved_directory(pattern, route, monkeypatch):
    monkeypatch.setattr(identities, "_get_birth_time", lambda path: 1)  # No inode is reused.
    write_files("data/EU/Litigation/2024/case 1.txt")
    if route == "linked directory":
        Path("data/EU/Litigation").rename("volume")
        create_link("data/EU/Litigation", "../../volume")
    assert scan_texts(pattern) == PUBLIC
    write_files("data/EU/Litigation/2024/case 22.txt", "data/EU/Litigation/2024/new/case 333.txt")
    if route != "subdirectory":
        write_files("data/EU/Litigation/case 4444.txt")
    source = "data/EU/Litigation/2024" if route == "subdirectory" else "data/EU/Litigation"
    Path(source).rename("outside" if route == "link" else "data/EU/Disputes")
    if route == "link":
        create_link("data/a.txt", "../outside/2024/new/case 333.txt")
    if route == "narrower data":
        items = list(Selection(Path("data/EU/Disputes/2024"), [pattern], Path("member"), is_review=True).list_files())
        assert items
        assert not any(isinstance(item, Path) for item in items)
    else:
        assert scan_texts() == PUBLIC


@pytest.mark.parametrize("pattern", ["Clients/Acme*", "Clients/*/draft.txt"])
def test_moved_directory_keeps_the_files_that_its_pattern_does_not_match(pattern, monkeypatch):
    monkeypatch.setattr(identities, "_get_birth_time", lambda path: 1)
    write_files("data/Clients/Acme/draft.txt")
    scan_texts(pattern)
    Path("data/Clients").rename("data/Customers")
    write_files("data/Customers/Acme UK/draft.txt", *(paths := {"data/Customers/Bolt/a.txt", "data/Acme/draft.txt"}))
    assert scan_texts() == PUBLIC | paths
