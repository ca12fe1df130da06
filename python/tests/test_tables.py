"""Tables as people save them give the same contracts, and an exclusion matches their fields."""

import csv
import datetime
import io
import json
import sys
from pathlib import Path

import pyarrow
import pyarrow.parquet
import pytest
from scan_arguments import create_arguments
from test_excluded_text import PROBLEMS_PATH, SECRET, print_texts, write_text
from test_exclusions import PUBLIC, enter_directory, scan_texts

from sparsemerge.commands import review
from sparsemerge.commands.scan import open_corpus
from sparsemerge.documents import tables
from sparsemerge.documents.contracts import Contract, read_file
from sparsemerge.errors import SparsemergeError

__all__ = ["enter_directory"]

TEXTS = ['Müller & Söhne shall pay €500, "net"; or more.\n“Term” means five years.', "The tenant shall pay the rent."]
RECORDS = [{"client": "Müller", "matter": 1001, "text": TEXTS[0]}, {"client": "Bolt", "matter": None, "text": TEXTS[1]}]


def format_csv(records=RECORDS, delimiter=",", header=None):
    writer = csv.writer(output := io.StringIO(), delimiter=delimiter)
    writer.writerows([header or records[0], *(record.values() for record in records)])
    return output.getvalue()


def format_parquet(records):
    pyarrow.parquet.write_table(pyarrow.Table.from_pylist(records), output := io.BytesIO())
    return output.getvalue()


FORMATTERS = {
    ".csv": lambda records: format_csv(records).encode(),
    ".json": lambda records: json.dumps(records, indent=2).encode(),
    ".jsonl": lambda records: "\n".join(map(json.dumps, records)).encode(),
    ".parquet": format_parquet,
}


def read_items(name, content):
    Path(name).write_bytes(content.encode() if isinstance(content, str) else content)
    return list(read_file(Path(name)))


def run_review(*flags):
    Path("member/member.toml").touch()
    review.run_review(review.create_parser().parse_args([*flags, "--data=data", "--directory=member"]))


@pytest.mark.parametrize(
    ("name", "content"),
    [
        *((f"clean{suffix}", format_records(RECORDS)) for suffix, format_records in FORMATTERS.items()),
        ("excel-utf-8.CSV", format_csv().encode("utf-8-sig")),
        ("excel-german.csv", format_csv(delimiter=";").encode("cp1252")),
        ("excel-unicode.tsv", format_csv(delimiter="\t").encode("utf-16")),
        ("macintosh.csv", format_csv().replace("\r\n", "\r").encode()),
        ("separator-line.csv", f"sep=|\r\n{format_csv(delimiter='|')}".encode()),
        ("title.csv", f"Contract text,,\r\n,,\r\n{format_csv()},,\r\n\r\n".encode()),
        ("header.csv", format_csv(header=["Client ", "Matter No.", " Contract Text"]).encode()),
        ("appended.csv", (format_csv(RECORDS[:1]) + "\ufeff" + format_csv(RECORDS[1:])).encode()),
        ("powershell.json", json.dumps(RECORDS, ensure_ascii=False).encode("utf-16")),
        ("notepad.json", json.dumps(RECORDS).encode("utf-8-sig")),
        ("pandas.json", json.dumps([record | {"fee": float("nan"), "id": 10**30} for record in RECORDS])),
        ("datasets.json", FORMATTERS[".jsonl"](RECORDS)),
    ],
    ids=lambda value: value if isinstance(value, str) else "",
)
def test_every_table_gives_the_same_contracts(name, content, monkeypatch):
    monkeypatch.setattr(tables, "JSON_BLOCK_LENGTH", 7)
    items = read_items(name, content)
    assert [item.text for item in items] == TEXTS
    assert [dict(item.fields)["client"] for item in items] == ["Müller", "Bolt"]


@pytest.mark.parametrize("suffix", [".csv", ".json", ".parquet"])
def test_table_can_hold_prompts_and_conversations(suffix):
    messages = [{"role": "user", "content": "Rent?"}, {"role": "assistant", "content": "Monthly."}]
    date = datetime.date(2024, 5, 1) if suffix == ".parquet" else "2024-05-01"
    record = {"messages": json.dumps(messages) if suffix == ".csv" else messages, "signed": date}
    (chat,) = read_items(f"a{suffix}", FORMATTERS[suffix]([record]))
    assert chat.training_record == {"messages": messages, "signed": "2024-05-01"}
    (pair,) = read_items(f"b{suffix}", FORMATTERS[suffix]([{"Prompt": "Rent?", "Completion": " Monthly, net."}]))
    assert pair.training_record == {"prompt": "Rent?", "completion": " Monthly, net."}


@pytest.mark.parametrize(
    ("name", "content", "expected"),
    [
        ("billing.csv", "client,hours,narrative\nAcme,3,Call\n", ["unsupported"]),
        ("ambiguous.csv", "body,content\na,b\n", ["unsupported"]),
        ("package.json", '{\n  "name": "a"\n}', ["unsupported"]),
        ("numbers.json", "[1, 2]", ["unsupported"]),
        ("header.csv", "client,text\n", ["empty"]),
        ("empty.json", "[]", ["empty"]),
        ("unquoted.csv", "text,client\nRent, due,Acme\nFirst line\nRent,Bolt\n", ["unreadable", "unreadable", "Rent"]),
        ("truncated.csv", 'client,text\nBolt,Rent\nAcme,"The', ["Rent", "unreadable"]),
        ("truncated.json", '[{"text": "Rent"}, {"text": "The', ["Rent", "unreadable"]),
        ("sparse.json", '[{"id": 1}, {"id": 2, "text": "Rent"}]', ["unreadable", "Rent"]),
        ("truncated.parquet", format_parquet(RECORDS)[:-20], ["unreadable"]),
    ],
    ids=lambda value: value if isinstance(value, str) and "." in value else "",
)
def test_unusable_table_or_row_is_named(name, content, expected):
    assert [item.text if isinstance(item, Contract) else item.kind for item in read_items(name, content)] == expected


def test_missing_parquet_library_names_the_extra(monkeypatch):
    content = format_parquet(RECORDS)
    monkeypatch.setitem(sys.modules, "pyarrow", None)
    (problem,) = read_items("a.parquet", content)
    assert problem.is_temporary and "sparsemerge[parquet]" in problem.detail


@pytest.mark.parametrize("suffix", [".csv", ".json", ".parquet"])
def test_table_is_quarantined_until_it_is_approved_or_named(suffix, capfd):
    (path := Path(f"data/export{suffix}")).write_bytes(FORMATTERS[suffix](RECORDS))
    assert print_texts(capfd) == scan_texts() == PUBLIC
    assert PROBLEMS_PATH.read_text().count("is quarantined: it needs an approval (table)") == 1
    roots = [path, Path("data")]
    assert print_texts(capfd, data=roots) == scan_texts(data=roots) == PUBLIC | set(TEXTS)
    assert scan_texts() == PUBLIC
    run_review("show", path.name)
    assert capfd.readouterr().out.count("    | ") == 3
    run_review("approve", "--reason=table")
    assert capfd.readouterr().out == f"{path.absolute()}\n"
    assert scan_texts() == PUBLIC | set(TEXTS)
    path.write_bytes(FORMATTERS[suffix](RECORDS[:1]))
    assert scan_texts() == PUBLIC


@pytest.mark.parametrize("is_read_first", [False, True])
@pytest.mark.parametrize(
    ("suffix", "pattern"), list(zip(FORMATTERS, ["acme*", "Client = Acme Inc", "matter=1001", "1001"], strict=True))
)
def test_pattern_covers_a_field_of_a_record_and_its_text_elsewhere(suffix, pattern, is_read_first, capfd):
    records = [{"client": "Acme Inc", "matter": 1001, "text": SECRET}, {"client": "Bolt", "matter": 7, "text": "Acme"}]
    (path := Path(f"data/export{suffix}")).write_bytes(FORMATTERS[suffix](records))
    write_text("data/copy.txt", SECRET)
    roots = [path, Path("data")]
    if is_read_first:
        scan_texts(data=roots)
    assert print_texts(capfd, exclude=[pattern], data=roots) == scan_texts(pattern, data=roots) == PUBLIC | {"Acme"}
    assert ("only one of its 2 contracts" in PROBLEMS_PATH.read_text()) == is_read_first


def test_field_name_restricts_a_pattern_and_is_not_matched_without_an_equals_sign():
    records = [
        {"metadata": {"clients": ["Bolt", "Acme"]}, "text": "first"},
        {"opponent": "Acme", "text": "second"},
        {"matter": 1001.0, "text": "third"},
    ]
    Path("data/export.jsonl").write_bytes(FORMATTERS[".jsonl"](records))
    assert scan_texts("clients=Acme", "matter=1001") == PUBLIC | {"second"}
    with pytest.raises(SparsemergeError, match="matches nothing"):
        scan_texts("*opponent*")


def test_pattern_covers_a_partition_of_a_data_set():
    for name, text in {"client=Acme%20Inc": SECRET, "client=Bolt": "Rent"}.items():
        Path("data", name).mkdir()
        Path("data", name, "part-0.parquet").write_bytes(format_parquet([{"text": text}]))
    assert scan_texts("Acme Inc", data=list(Path("data").rglob("*.parquet"))) == {"Rent"}


def test_rows_without_a_contract_are_refused_for_privacy():
    Path("export.csv").write_text(format_csv())
    with (
        open_corpus(create_arguments(data=[Path("export.csv")])) as corpus,
        pytest.raises(SparsemergeError, match=r"export\.csv.*--distinct-contracts"),
    ):
        corpus.list_privacy_units("text", are_distinct=False)
