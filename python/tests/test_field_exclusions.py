"""A pattern withholds the same records in every format, however their fields are spelled or encoded."""

import datetime
import hashlib
import json
import os
import random
import struct
import unicodedata
import zipfile
import zlib
from pathlib import Path

import pytest
from scan_arguments import create_arguments
from test_containers import create_archive
from test_excluded_text import SECRET, generate_secret, write_text
from test_exclusions import PUBLIC, enter_directory, scan_texts
from test_tables import FORMATTERS, format_csv, format_parquet, read_items, run_review

from sparsemerge.commands.scan import open_corpus
from sparsemerge.documents import contracts, exclusions
from sparsemerge.documents.contracts import Contract
from sparsemerge.documents.exclusions import Exclusion, PathMatcher
from sparsemerge.documents.quarantine import Approval, update_approvals
from sparsemerge.documents.spellings import list_field_values
from sparsemerge.documents.tables import TABLE_SUFFIXES, iterate_rows

__all__ = ["enter_directory"]

# A pattern, values that it matches, and a value of the same type that it does not match.
CASES = [
    ("client=Acme Corp", ["ACME  corp", "Acme\xa0Corp", "Acme\nCorp", " Acme\tCorp ", "Ac\u200bme Corp"], "Acme Corps"),
    ("client=O'Neil-Roe", ["O\u2019Neil\u2013Roe", "Bolt; O'Neil-Roe", "O'Neil-Roe|Bolt"], "Neil-Roe"),
    (
        "Müller*",
        [unicodedata.normalize("NFD", "Müller AG"), "MÜLLER", "MÃ¼ller", "M\ufffdller", "M\ufffd\ufffdller"],
        "Miller",
    ),
    ("client=Acme", [["Bolt", "Acme"], ["Acme"]], ["Bolt", "Acmes"]),
    ("client=Acme", ["Bolt\nAcme", "Bolt, Acme", "Acme\tBolt", "('Bolt', 'Acme')"], "Bolt, Acmes"),
    ("client=Acme, Inc.", ["Bolt\nAcme, Inc.", "('Acme, Inc.',)"], "Bolt, Inc."),
    (
        "client.name=Acme",
        ["[{'name': 'Bolt'} {'name': 'Acme'}]", "{'name': 'Acme', 'fee': nan}", "[{'name': 'Acme', 'a': date(1, 2)}]"],
        "{'name': 'Bolt', 'rival': 'Acme', 'fee': nan}",
    ),
    ("client=Acme", [{"name": "Acme"}], {"name": "Bolt"}),
    ("client.name=Acme", [{"name": "Acme", "rival": "Bolt"}], {"name": "Bolt", "rival": "Acme"}),
    ("client=10452.*", [10452.002, 10452.0], 20871.001),
    ("client=010452.010", [10452.01], 10452.1),
    ("client=10452", ["10452.0", "010452", "10,452", "1.0452E+04", '="10452"', "10452,00"], "10452.5"),
    ("client=10452.002", ["10452,002", "10.452,002"], "10452002"),
    ("client=00123", [123], 1230),
    ("client=2024-05-01", ["2024-05-01 00:00:00", "2024-05-01T09:30:00Z"], "2024-05-11"),
    ("client=*@acme.example", ["a@acme.example, b@bolt.example", "Ann <a@acme.example>"], "a@acme.example.org"),
    ("client=https://acme.example/a", ["https://acme.example/a/b"], "https://acme.example/ab"),
]


def list_used_texts(name, content, pattern):
    matcher = PathMatcher(Path("data"), [Exclusion(pattern)], [])
    items = (item for item in read_items(name, content) if isinstance(item, Contract))
    return [item.text for item in items if not matcher.match_fields(item.fields)]


@pytest.mark.parametrize(("pattern", "values", "other_value"), CASES, ids=[case[0] for case in CASES])
def test_pattern_withholds_the_same_records_in_every_format(pattern, values, other_value):
    for seed in range(10):
        generator = random.Random(seed)
        clients = generator.sample([*values, other_value, other_value], len(values) + 2)
        column = generator.choice(["client", "Client ", "meta.client"])
        records = [{column: value, "text": f"Clause {index}"} for index, value in enumerate(clients)]
        expected = [record["text"] for record in records if record[column] == other_value]
        files = {f"a{suffix}": format_records(records) for suffix, format_records in FORMATTERS.items()}
        files["a.tsv"] = format_csv(records, "\t").encode("utf-16")
        files["nested.jsonl"] = "\n".join(json.dumps({"data": [item], "text": item["text"]}) for item in records)
        for name, content in files.items():
            assert list_used_texts(name, content, pattern) == expected, name
            assert list_used_texts("a.zip", create_archive({name: content}), pattern) == expected, name


def test_timestamp_matches_in_every_notation():
    for seed in range(60):
        generator = random.Random(seed)
        zone = generator.choice([None, datetime.UTC, datetime.timezone(datetime.timedelta(hours=1))])
        time = datetime.datetime(2024, 1, 2, 10, 0, 0, generator.choice([0, 123000]), zone)
        texts = [str(time), time.isoformat(timespec="milliseconds").replace("+00:00", "Z"), f"{time:%F %T.%f000%z}"]
        pattern, other_time = f"key={generator.choice(texts)}", time + datetime.timedelta(seconds=1)
        records = [{"key": time, "text": "secret"}, {"key": other_time, "text": "public"}]
        assert list_used_texts("a.parquet", format_parquet(records), pattern) == ["public"]
        records = [*({"key": text, "text": "secret"} for text in texts), {"key": str(other_time), "text": "public"}]
        assert list_used_texts("a.csv", format_csv(records), pattern) == ["public"]


def test_binary_values_and_embeddings_are_not_expanded(monkeypatch):
    spellings = []
    monkeypatch.setattr(exclusions, "list_field_values", lambda value: record_spellings(list_field_values(value)))

    def record_spellings(items):
        spellings.extend(items)
        return items

    record = {"pdf": random.Random(0).randbytes(3000), "vector": [index / 7 for index in range(100)], "text": "Rent"}
    assert list_used_texts("a.parquet", format_parquet([record]), "client=Acme") == ["Rent"]
    assert len(spellings) == 1
    assert list_used_texts("a.parquet", format_parquet([record]), "vector=2") == []


@pytest.mark.parametrize(
    "rows",
    [
        "17\tAcme\t\n17\t\tsecret",
        "17\t\tsecret\n17.0\tAcme\t",
        "17\t\tsecret\n17\tAcme\tmisaligned\trow",
        '19\tBolt\t"first\n17\t\tsecret"\n17\tAcme\tcover',
    ],
    ids=["empty text", "later empty text", "misaligned row", "ambiguous quoting"],
)
def test_doubtful_row_is_part_of_its_contract(rows):
    (path := Path("data/a.tsv")).write_text(f"contract\tclient\ttext\n18\tBolt\tpublic\n{rows}\n")
    assert scan_texts("client=Acme", data=[path]) == {"public"}


def test_approval_of_release_0_6_0_covers_a_table_but_no_container():
    files = {"a.csv": b"text\nRent", "a.eml": b"Subject:\n\nTerm", "a.zip": create_archive({"a.txt": "Notice"})}
    for name, content in files.items():
        Path("data", name).write_bytes(content)
        update_approvals(Path("member"), [Approval(hashlib.sha256(content).hexdigest(), name, ())])
    assert scan_texts() == PUBLIC | {"Rent"}


LEGACY_NAMES = [
    *(("Møller", "cp850"), ("Müller", "mac_roman"), ("Müller", "cp1252"), ("Łódź", "cp852"), ("Łódź", "cp1250")),
    *(("Ромашка", "cp866"), ("表計算", "cp932"), ("华为", "gbk"), ("삼성", "cp949")),
]


@pytest.mark.parametrize(("client", "encoding"), LEGACY_NAMES)
@pytest.mark.parametrize("other_text", [b"public", "public: déjà vu à Noël".encode()])
def test_field_in_any_code_page_is_matched_or_refused(client, encoding, other_text):
    content = b"client,text\nBolt," + other_text + b"\n" + client.encode(encoding) + b",secret\n"
    assert "secret" not in list_used_texts("a.csv", content, f"client={client}")


@pytest.mark.parametrize(("client", "encoding"), LEGACY_NAMES)
def test_name_in_any_code_page_is_matched(client, encoding):
    raw_name = client.encode(encoding)
    content = create_archive({f"{'X' * len(raw_name)}/a.txt": "secret", "Bolt/a.txt": "public"})
    assert list_used_texts("a.zip", content.replace(b"X" * len(raw_name), raw_name), client) == ["public"]
    matcher = PathMatcher(Path("data"), [Exclusion(client)], [])
    assert matcher.match_path(str(Path("data", os.fsdecode(raw_name)).resolve()))


@pytest.mark.parametrize("rows", ["Acme\tsecret\nsecret\n1.\tsecret", "Acme\tsecret\tsecret\n1.\tsecret"])
def test_rest_of_a_row_with_unquoted_line_breaks_is_withheld_with_it(rows):
    assert list_used_texts("a.tsv", f"client\ttext\n{rows}\nBolt\tpublic\n", "client=Acme") == ["public"]


def test_lines_of_a_quoted_cell_are_matched_only_if_they_may_be_rows():
    content = 'text\tclient\n"a\tBolt\nsecret\tAcme\nb\nc\nd\ne"\tBolt\npublic\tBolt\n'
    assert list_used_texts("a.tsv", content, "client=Acme") == ["public"]
    content = 'client,text\nBolt,"Between\nAcme, Inc."\nBolt,"Rent, net"\n'
    assert len(list_used_texts("a.csv", content, "client=Acme")) == 2


def test_unicode_path_field_names_a_member():
    field = struct.pack("<BI", 1, zlib.crc32(b"_/a.txt")) + "Ø/a.txt".encode()
    (entry := zipfile.ZipInfo("_/a.txt")).extra = struct.pack("<HH", 0x7075, len(field)) + field
    assert [item.identifier for item in read_items("a.zip", create_archive({entry: "Rent"}))] == ["a.zip/Ø/a.txt"]


def test_irregular_email_withholds_the_copies_of_its_text():
    (path := Path("data/a.eml")).write_text(f"Cc: partner@\nFrom: a@acme.example\n\n{SECRET}")
    write_text("data/copy.txt", SECRET)
    assert scan_texts("from=*@acme.example", data=[path, Path("data")]) == PUBLIC


@pytest.mark.parametrize("pattern", ["Deals/a.zip", "*.zip", "Deals", "*"])
def test_approval_of_a_container_leaves_its_doubtful_member_quarantined(pattern):
    Path("data/Deals").mkdir()
    Path("data/Deals/a.zip").write_bytes(create_archive({"a.txt": "Rent", "b.md": "~~30~~ 45"}))
    run_review("approve", pattern)
    assert scan_texts() == PUBLIC | {"Rent"}
    run_review("approve", pattern, "Deals/a.zip/*")
    assert scan_texts() == PUBLIC | {"Rent", "~~30~~ 45"}


@pytest.mark.parametrize(
    ("name", "content"),
    [(".eml", b"Subject:\n\nRent"), (".csv", b"text\nRent"), (".zip", create_archive({"a.txt": "Rent"}))],
)
def test_file_whose_name_is_only_a_suffix_needs_an_approval(name, content):
    Path("data", name).write_bytes(content)
    assert scan_texts() == PUBLIC
    run_review("approve", name)
    assert scan_texts() == PUBLIC | {"Rent"}


def test_rows_never_get_the_approval_key_of_a_later_content(monkeypatch):
    def iterate_and_replace(source):
        rows = list(iterate_rows(source))
        Path("b.csv").write_text("text\nUnseen")
        Path("b.csv").replace(source.path)
        return rows

    monkeypatch.setattr(contracts, "iterate_rows", iterate_and_replace)
    (problem,) = read_items("a.csv", "text\nShown")
    assert problem.is_temporary and "changed" in problem.detail


def test_matching_line_of_an_ambiguous_row_excludes_its_contract():
    rows = '18\tBolt\tpublic\n19\tBolt\t"first\n17\tAcme\tcover"\n17\t\tsecret'
    (path := Path("data/a.tsv")).write_text(f"contract\tclient\ttext\n{rows}\n")
    assert scan_texts("client=Acme", data=[path]) == {"public"}


CHAT = [{"role": "user", "content": "a"}, {"role": "assistant", "content": "b"}]


@pytest.mark.parametrize("suffix", FORMATTERS)
@pytest.mark.parametrize(
    "create_record",
    [
        lambda name: {"messages": [CHAT[0] | {"name": name}, CHAT[1]]},
        lambda name: {"conversations": [{"from": name, "value": "a"}, {"from": "gpt", "value": "b"}]},
        lambda name: {"messages": [item | {"content": [{"text": "a", "source": {"id": name}}]} for item in CHAT]},
        lambda name: {"input": name, "text": "a"},
        lambda name: {"history": [{"editor": name}], "text": "a"},
        lambda name: {"conversation": name, "text": "a"},
        lambda name: {"output": name, "prompt": "a", "completion": "b"},
        lambda name: {"instruction": name, "messages": CHAT},
        lambda name: {"parties": {name: "buyer"}, "text": "a"},
    ],
)
def test_pattern_matches_each_value_that_is_not_the_text(create_record, suffix):
    for name, expected_count in [("Acme", 0), ("Bolt", 1)]:
        assert len(list_used_texts(f"a{suffix}", FORMATTERS[suffix]([create_record(name)]), "Acme")) == expected_count


@pytest.mark.parametrize(
    "record",
    [
        {"text": "Acme"},
        {"prompt": "Acme", "completion": "Acme"},
        {"instruction": "Acme", "input": "Acme", "output": "Acme", "history": [["Acme", "Acme"]]},
        {"messages": [item | {"content": [{"type": "text", "text": "Acme"}]} for item in CHAT]},
        {"text": "a", "flags": {"Acme": False, "Assets": None}},
    ],
)
def test_pattern_matches_neither_the_text_nor_a_role_nor_an_unset_flag(record):
    assert len(list_used_texts("a.jsonl", json.dumps(record), "A*")) == 1


@pytest.mark.parametrize(
    ("name", "content"),
    [
        ("a.jsonl", '{"client": "Acme", "client": "Bolt", "text": "secret"}'),
        ("a.json", '[{"meta": {"client": "Acme", "client": "Bolt"}, "text": "secret"}]'),
        ("a.csv", 'meta,text\n"{""client"": ""Acme"", ""client"": ""Bolt""}",secret\n'),
        (
            "a.jsonl",
            '{"prompt": [{"role": "user", "content": "a", "client": "Acme", "client": ""}], "completion": "b"}',
        ),
        ("a.csv", "client,client,text\nAcme,Bolt,secret\n"),
    ],
)
def test_pattern_matches_each_value_of_a_repeated_key(name, content):
    assert list_used_texts(name, content, "client=Acme") == []
    assert len(list_used_texts(name, content, "client=Crane")) == 1


@pytest.mark.parametrize("cell", ["1.23457E+11", "1,23457E+11"])
def test_pattern_matches_a_number_that_a_spreadsheet_has_rounded(cell):
    content = f"matter;text\n{cell};secret\n1.23456E+11;public\n123457000001;other\n"
    assert list_used_texts("a.csv", content, "matter=123456789012") == ["public", "other"]


@pytest.mark.parametrize("pattern", ["client=Acme Corp", "client=acme corp/"])
@pytest.mark.parametrize("suffix", [*FORMATTERS, ".txt"])
def test_pattern_matches_an_encoded_directory_in_every_format(suffix, pattern):
    (path := Path(f"data/client=Acme%20Corp/a{suffix}")).parent.mkdir()
    path.write_bytes(FORMATTERS[suffix]([{"text": "secret"}]) if suffix in FORMATTERS else b"secret")
    if suffix in TABLE_SUFFIXES:
        run_review("approve", str(path))
    assert scan_texts() == PUBLIC | {"secret"}
    assert scan_texts(pattern) == PUBLIC


@pytest.mark.parametrize("suffix", FORMATTERS)
@pytest.mark.parametrize(("directory", "fields"), [("contract=K%201", {}), ("b", {"Contract ": "K 1"})])
def test_directory_or_capitalized_field_names_the_contract_in_every_format(suffix, directory, fields):
    Path("data/a.jsonl").write_text(json.dumps({"contract": "K 1", "client": "Acme", "text": "cover"}))
    (path := Path("data", directory, f"b{suffix}")).parent.mkdir()
    path.write_bytes(FORMATTERS[suffix]([{"text": "secret", **fields}]))
    assert scan_texts("Acme", data=[Path("data/a.jsonl"), path, Path("data/Sales")]) == PUBLIC


@pytest.mark.parametrize("suffix", FORMATTERS)
def test_directory_is_no_system_prompt_or_template_variable(suffix):
    Path("system=Acme/client=Acme").mkdir(parents=True)
    (contract,) = read_items(f"system=Acme/client=Acme/a{suffix}", FORMATTERS[suffix]([{"messages": CHAT}]))
    assert contract.training_record == {"messages": CHAT}


@pytest.mark.parametrize(
    ("pattern", "meta", "expected_count"),
    [
        ("Privileged", {"Privileged": "No"}, 1),
        ("Archive", {"archive": "box 4"}, 1),
        ("Draft*", {"DraftedBy": "Ann"}, 1),
        ("*Confidential*", {"confidentiality": "public"}, 1),
        ("meta=Acme*", {"acme_inc": "buyer"}, 0),
        ("Privileged", {"Privileged": "Yes"}, 0),
    ],
)
def test_pattern_for_a_directory_does_not_match_the_schema_of_an_object(pattern, meta, expected_count):
    assert len(list_used_texts("a.jsonl", json.dumps({"meta": meta, "text": "a"}), pattern)) == expected_count


@pytest.mark.parametrize("suffix", [".csv", ".json", ".jsonl"])
def test_only_the_directories_right_above_a_table_are_partitions(suffix):
    Path(directory := "tenant=AcmeLegal/contract=K1/export/year=2027/month=1").mkdir(parents=True)
    (contract,) = read_items(f"{directory}/a{suffix}", FORMATTERS[suffix]([{"text": "a"}]))
    assert (contract.group, contract.fields) == (None, (("year", "2027"), ("month", "1")))


def test_held_out_records_stay_held_out_when_a_new_reader_finds_their_contract(monkeypatch):
    def list_held_out_keys():
        with open_corpus(create_arguments()) as corpus:
            return corpus.list_passages(is_held_out=True)

    records = [{"Contract": index // 3, "text": generate_secret(index, 40)} for index in range(150)]
    Path("data/a.jsonl").write_bytes(FORMATTERS[".jsonl"](records))
    with monkeypatch.context() as context:
        context.setattr(contracts, "list_groups", lambda fields: [])
        context.setattr("sparsemerge.documents.corpus_scan.READER_VERSION", 0)
        assert (expected := list_held_out_keys())
    for _ in range(2):
        assert set(list_held_out_keys()) >= set(expected)


def test_unused_system_prompt_is_reported_once():
    record = {"system": "Be brief.", "prompt": "a", "completion": "b"}
    problem, *contracts = read_items("a.jsonl", FORMATTERS[".jsonl"]([record] * 2))
    assert problem.kind == "partly unsupported" and '"system"' in problem.detail
    assert [contract.training_record for contract in contracts] == [{"prompt": "a", "completion": "b"}] * 2


def test_corpus_reads_its_files_again_after_a_change_of_the_readers(monkeypatch):
    write_text("data/a.txt", "first")
    assert scan_texts() == PUBLIC | {"first"}
    monkeypatch.setattr(contracts, "_normalize_text", lambda text: text.replace("first", "second"))
    assert scan_texts() == PUBLIC | {"first"}
    monkeypatch.setattr("sparsemerge.documents.corpus_scan.READER_VERSION", 0)
    assert scan_texts() == PUBLIC | {"second"}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason='the same bytes are a row of the client "1."')
def test_line_of_an_unquoted_text_with_the_width_of_a_row_is_withheld():
    assert list_used_texts("a.tsv", "client\ttext\nAcme\tsecret\n1.\tsecret\n", "Acme") == []


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the same bytes are a truncated file with quoting")
def test_rows_after_an_unclosed_quotation_mark_of_an_unquoted_table_are_read():
    content = 'client\ttext\nBolt\tFee\nBolt\t"Rent is due\nBolt\tTax\n'
    assert list_used_texts("a.tsv", content, "Acme") == ["Fee", '"Rent is due', "Tax"]
