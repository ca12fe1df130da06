"""`sparsemerge member check` with the privacy ledgers that the trainer writes."""

import json
from pathlib import Path

import pytest

from sparsemerge.agent.connection import run_preflight
from sparsemerge.errors import SparsemergeError
from sparsemerge.privacy.budget import Budget
from sparsemerge.privacy.ledger import FILE_NAME, FORMAT_VERSION, Ledger, RunEntry


@pytest.mark.parametrize(
    ("original", "replacement"),
    [('"epsilon": 3', '"epsilon": 7'), ('"step_count": 12', '"step_count": 2'), ('"checksum"', '"checksun"')],
)
def test_check_verifies_the_checksum_of_the_privacy_ledger(consortium, caplog, original, replacement):
    directory = consortium.enroll_member("firm")
    runs = {"b": RunEntry({1.5: 1e-7, 64: 1e22}, step_count=12), "a": RunEntry()}
    Ledger(Budget(3.0, 1e-5), "member", runs=runs).write_file(directory)
    run_preflight(directory)
    assert "privacy: " not in caplog.text
    path = directory / FILE_NAME
    path.write_text(path.read_text().replace(original, replacement))
    run_preflight(directory)
    assert "its checksum is wrong" in caplog.text


def test_ledger_stays_valid_after_a_conversion_of_its_line_endings(consortium, caplog):
    directory = consortium.enroll_member("firm")
    ledger = Ledger(Budget(3.0, 1e-7), "member", runs={"a": RunEntry(dict(enumerate([0.0, 1e-5, 1e-4, 1e15, 1e16])))})
    ledger.write_file(directory)
    path = directory / FILE_NAME
    path.write_bytes(path.read_bytes().replace(b"\n", b"\r\n"))
    assert Ledger.read_file(directory) == ledger
    run_preflight(directory)
    assert "privacy: " not in caplog.text


@pytest.mark.parametrize("release", ["0.2.0", "0.4.0", "0.5.0"])
def test_ledger_of_an_earlier_release_is_verified_and_converted(tmp_path, release):
    content = (Path(__file__).parent / "testdata" / f"privacy-ledger-{release}.json").read_text()
    path = tmp_path / FILE_NAME
    path.write_text(content.replace('"sequence": ', '"sequence": 1'))
    with pytest.raises(SparsemergeError, match="its checksum is wrong"):
        Ledger.read_file(tmp_path)
    path.write_text(content)
    (ledger := Ledger.read_file(tmp_path)).write_file(tmp_path)
    assert json.loads(path.read_text())["format_version"] == FORMAT_VERSION
    assert Ledger.read_file(tmp_path) == ledger
