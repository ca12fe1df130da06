"""Whatever a common writer saves is read back as the same records, and an ambiguous file leaks no excluded row."""

import csv
import datetime
import decimal
import gzip
import io
import json
import random
import shutil
import subprocess
from pathlib import Path

import pyarrow
import pyarrow.csv
import pyarrow.parquet
import pytest
from test_exclusions import enter_directory
from test_tables import FORMATTERS, format_parquet, read_items

from sparsemerge.documents import contracts, sources, tables
from sparsemerge.documents.contracts import Contract
from sparsemerge.documents.exclusions import Exclusion, PathMatcher

__all__ = ["enter_directory"]

# They resemble headers, delimiters, quoting and escapes.
PHRASES = [
    *("The tenant shall pay the rent", "court, tribunal, regulatory body, arbitrator", "Digital Content", "text"),
    *("a; the full text; b", '"Premises" means', 'a 12" pipe', '"', '""', "C:\\Deals\\", "x | body | y", "1.\tTerm"),
    *("the buyer\u2019s fee of €500 to Müller & Söhne", "first\nsecond", "\n\n", ",", ";", "client,text"),
]
CLIENTS = ["Acme", "Bolt, Inc.", "Crane; Dyer", "Content", 'The "Body"']


def generate_records(generator, phrases=PHRASES):
    names = [generator.choice(["text", "Text", "Contract Text", "body"])]
    names += generator.sample(["client", "title", "id", "note"], generator.randrange(5))
    generator.shuffle(names)

    def generate_cell(name, index):
        if name in ("client", "title", "id", "note"):
            return generator.choice({"client": CLIENTS, "id": [str(index)]}.get(name, ["", *phrases[:8]]))
        words = [*generator.choices(phrases, k=generator.randrange(4)), f"clause {index}"]
        return " ".join(generator.sample(words, len(words))).replace(" \n", "\n").strip()

    return [{name: generate_cell(name, index) for name in names} for index in range(generator.randrange(5, 30))]


def check_round_trip(name, content, records):
    expected = [
        (next(value for key, value in record.items() if key.lower().endswith(("text", "body"))), record.get("client"))
        for record in records
    ]
    items = read_items(name, content)
    assert [(item.text, dict(item.fields).get("client")) for item in items if isinstance(item, Contract)] == expected
    assert len(items) == len(records), content


def format_rows(rows, **dialect):
    csv.writer(output := io.StringIO(), **dialect).writerows(rows)
    return output.getvalue()


def list_rows(records):
    return [list(records[0]), *(list(record.values()) for record in records)]


@pytest.mark.parametrize("delimiter", ",;\t|")
@pytest.mark.parametrize("quoting", [csv.QUOTE_MINIMAL, csv.QUOTE_ALL])
def test_round_trip_through_python_csv(delimiter, quoting):
    for seed in range(150):
        records = generate_records(generator := random.Random(seed))
        rows = list_rows(records)
        if seed % 3 == 1:  # The index of pandas.
            rows = [[index - 1 if index else "", *row] for index, row in enumerate(rows)]
        if seed % 5 == 1 and len(records[0]) > 1:
            rows[:0] = generator.choice([[["Export of contract text"]], [["Leases"], ["Saved by", "Ann"], []]])
        content = format_rows(rows, delimiter=delimiter, quoting=quoting, lineterminator=["\r\n", "\n"][seed % 2])
        encoding = generator.choice(["utf-8", "utf-8-sig", "utf-16", "cp1252"])
        check_round_trip("a.tsv" if delimiter == "\t" else "a.csv", content.encode(encoding), records)


@pytest.mark.parametrize("delimiter", "\t|")
def test_round_trip_without_quoting(delimiter):
    phrases = [phrase for phrase in PHRASES if not {delimiter, "\n"} & set(phrase)]
    for seed in range(150):
        records = generate_records(random.Random(seed), phrases)
        records.append(dict.fromkeys(records[0], '"Term" means five years'))
        check_round_trip("a.tsv", "".join(delimiter.join(row) + "\n" for row in list_rows(records)), records)


def test_round_trip_with_the_escapes_of_spark():
    for seed in range(100):
        records = generate_records(random.Random(seed))
        records.append(dict.fromkeys(records[0], 'the "Term" is, as agreed, five years'))
        content = format_rows(list_rows(records), quoting=csv.QUOTE_ALL, doublequote=False, escapechar="\\")
        check_round_trip("a.csv", content, records)


def test_round_trip_through_pyarrow():
    for seed in range(100):
        records = generate_records(random.Random(seed))
        options = pyarrow.csv.WriteOptions(delimiter=",;\t|"[seed % 4])
        pyarrow.csv.write_csv(pyarrow.Table.from_pylist(records), output := io.BytesIO(), options)
        check_round_trip("a.csv", output.getvalue(), records)
        check_round_trip("a.parquet", format_parquet(records), records)


def test_round_trip_through_pandas():
    pandas = pytest.importorskip("pandas")
    for seed in range(100):
        frame = pandas.DataFrame(records := generate_records(random.Random(seed)))
        check_round_trip("a.csv", frame.to_csv(sep=",;\t|"[seed % 4], index=seed % 3 > 0), records)
        check_round_trip("a.json", frame.to_json(orient="records", lines=seed % 2 > 0), records)
        check_round_trip("a.parquet", frame.to_parquet(), records)


@pytest.mark.parametrize("options", ["44,34,76", "59,34,1", "9,34,65535"])  # The delimiter, quote and encoding.
def test_round_trip_through_libreoffice(options, tmp_path):
    if not (program := shutil.which("soffice")) or not list(Path(program).resolve().parent.glob("libsclo.*")):
        pytest.skip("needs LibreOffice Calc")
    phrases = [phrase for phrase in PHRASES if "\t" not in phrase]  # Calc drops a tab in a cell of several lines.
    records = {f"{seed}.csv": generate_records(random.Random(seed), phrases) for seed in range(20)}
    for name, items in records.items():
        Path(name).write_text(format_rows(list_rows(items), quoting=csv.QUOTE_ALL), "utf-8")
    command = [program, f"-env:UserInstallation={(tmp_path / 'profile').as_uri()}", "--infilter=CSV:44,34,76"]
    command += ["--convert-to", f"csv:Text - txt - csv (StarCalc):{options},,,0,false", "--outdir", "saved"]
    subprocess.run([*command, *records], check=True, capture_output=True)
    for name, items in records.items():
        check_round_trip("a.csv", Path("saved", name).read_bytes(), items)


@pytest.mark.parametrize("delimiter", ",;\t|")
@pytest.mark.parametrize("is_quoted", [False, True])
def test_ambiguous_quoting_leaks_no_excluded_row(delimiter, is_quoted):
    rows = [["Bolt", '"first'], ["Acme", "secret"], ["Bolt", 'last"']]
    rows = [["Acme", '"secret'], ["1.", 'secret"']] if is_quoted else rows
    items = read_items("a.csv", "\n".join(map(delimiter.join, [["client", "text"], *rows, ["Bolt", "public"]])))
    matcher = PathMatcher(Path("data"), [Exclusion("client=Acme")], [])
    texts = [item.text for item in items if isinstance(item, Contract) and not matcher.match_fields(item.fields)]
    assert "public" in texts and "secret" not in "".join(texts)
    assert [item.kind for item in items if not isinstance(item, Contract)] == ["possibly garbled"] * (delimiter != ",")


@pytest.mark.parametrize(
    "content",
    [
        "client,hours,narrative\nAcme,3,Review of contract text\nBolt,2,Call\nBolt,1,Letter\n",
        "client,format\nAcme,text\nBolt,pdf\n",
        "client;narrative\nAcme;court, regulatory body, arbitrator\nBolt;Call\nBolt;Letter\n",
        "Contract text\nclient,wording\nAcme,Rent\n",
        "Contract text,\nclient,wording\nAcme,Rent\n",
        "Contracts with full text\nclient,wording\nAcme,Rent\nBolt,Term\n2 rows\n",
        f"client,narrative\nAcme,Review of contract text\nBolt,{'Call ' * 20}\n",
        "title\nDigital Content\nLease\n",
        ",wording\n0,Digital Content\n1,Lease\n",
    ],
)
def test_table_without_a_trained_column_is_refused(content):
    assert [item.kind for item in read_items("a.csv", content)] == ["unsupported"]


def generate_prose(index):
    return f"Clause {index}: the tenant shall pay the rent on the first day of each month without any deduction"


def list_matched_texts(items, pattern):
    """Returns the texts that `pattern` withholds, and the others."""
    matcher = PathMatcher(Path("data"), [Exclusion(pattern)], [])
    pairs = [(item.text, bool(matcher.match_fields(item.fields))) for item in items if isinstance(item, Contract)]
    return [[text for text, is_matched in pairs if is_matched == side] for side in (True, False)]


@pytest.mark.parametrize("delimiter", ",;\t|")
def test_header_is_found_below_titles_and_above_rows_that_resemble_it(delimiter):
    for seed in range(300):
        generator = random.Random(seed)
        column = generator.choice(["text", "body", "contract_text"])
        generator.shuffle(names := ["client", column, "format"][: generator.randint(2, 3)])
        records = [
            {"client": generator.choice(["Acme", "Bolt"]), "format": generator.choice(["text", "pdf", "body"])}
            | {column: generate_prose(index)}
            for index in range(generator.randint(2, 6))
        ]
        titles = [["Contracts with full text"], ["Exported by", "J. Smith"], ["meta"] * len(names), []]
        rows = [*generator.sample(titles, generator.randrange(3)), names]
        for index, record in enumerate(records):
            if index > 1 and generator.random() < 0.2:
                names = generator.sample(names, len(names))
                rows.append([generator.choice([name.title(), name.upper(), f"{name} "]) for name in names])
            rows.append([record[name] for name in names])
        content = format_rows(rows, delimiter=delimiter, lineterminator=generator.choice(["\n", "\r\r\n"]))
        expected = [[item[column] for item in records if item["client"] == name] for name in ("Acme", "Bolt")]
        assert list_matched_texts(read_items("a.csv", content), "client=Acme") == expected, content


@pytest.mark.parametrize("delimiter", ",;\t|")
def test_numbered_clauses_stay_in_their_row_wherever_the_file_ends(delimiter):
    for seed in range(20):
        generator = random.Random(seed)
        clients = [*generator.choices(["Acme", "Bolt"], k=3), "Acme"]
        texts = [
            "\n".join([client, *(f"{index}.{delimiter}{client}" for index in range(generator.randrange(3)))])
            for client in clients
        ]
        header = format_rows([["client", "text"]], delimiter=delimiter)
        content = header + format_rows(zip(clients, texts, strict=True), delimiter=delimiter)
        assert [item.text for item in read_items("a.csv", content) if isinstance(item, Contract)] == texts
        for length in range(len(header), len(content)):
            _, used_texts = list_matched_texts(read_items("a.csv", content[:length]), "client=Acme")
            assert all(text.startswith("B") and "A" not in text for text in used_texts), content[:length]


@pytest.mark.parametrize("suffix", [".csv", ".jsonl"])
def test_row_in_another_encoding_is_exact_or_reported(suffix):
    for seed in range(40):
        generator = random.Random(seed)
        texts = [f"Müller pays £{index}. {generate_prose(index)}" for index in range(generator.randint(2, 8))]
        lines = texts if suffix == ".csv" else [json.dumps({"text": text}, ensure_ascii=False) for text in texts]
        content = b"".join(f"{line}\n".encode(generator.choice(["utf-8", "cp1252"])) for line in lines)
        items = read_items(f"a{suffix}", b"text\n" * (suffix == ".csv") + content)
        outcomes = [getattr(item, "text", None) for item in items if getattr(item, "kind", "") != "possibly garbled"]
        assert any(outcomes) and all(item in (text, None) for item, text in zip(outcomes, texts, strict=True))


def test_appended_table_can_have_another_order_of_columns():
    records = [{"client": "Bolt", "text": "Rent"}, {"client": "Acme", "text": "Term"}]
    check_round_trip("a.csv", "client,text\nBolt,Rent\ntext,client\nTerm,Acme\n", records)
    check_round_trip("a.csv", "client,body\nBolt,Rent\nText,Client\nTerm,Acme\n", records)


def test_appended_table_can_have_other_names():
    items = read_items("a.csv", "id,client,text\n1,Bolt,Rent\nid,Client Name,content\n2,Acme,Term\n")
    assert [item.text for item in items] == ["Rent", "Term"]
    assert {("client", "Acme"), ("client name", "Acme")} <= set(items[1].fields)


def test_heading_is_no_appended_header():
    texts = ["Rent", "User Content", "Term"]
    assert [item.text for item in read_items("a.csv", format_rows([["", "text"], *enumerate(texts)]))] == texts


@pytest.mark.parametrize(
    ("encoding", "prompt", "completions"),
    [
        ("gbk", "买方未在合同约定的期限内支付货款是否构成违约", ["违约", "不构成"]),
        ("cp1252", "Who pays?", ["NESTLÉ\u2019S buyer", "La Société Générale, à échéance"]),
    ],
)
def test_row_in_a_code_page_is_read_although_a_cell_is_valid_utf_8(encoding, prompt, completions):
    content = format_rows([["prompt", "completion"], *([prompt, completion] for completion in completions * 20)])
    contracts = [item for item in read_items("a.csv", content.encode(encoding)) if isinstance(item, Contract)]
    assert [item.training_record["completion"] for item in contracts] == completions * 20


@pytest.mark.parametrize("completion", ["Jürgen Müller", "M\u0259mm\u0259dov", "\u0252 Müller"])
@pytest.mark.parametrize("prompt", ["Who?", "Wer trägt es?"])
def test_utf_8_cell_in_a_windows_1252_table_is_not_used(prompt, completion):
    rows = [["prompt", "completion"], *[["Wer trägt die Gebühren für größere Schäden?", "Die Käuferin"]] * 40]
    content = (format_rows(rows) + f"{prompt},").encode("cp1252") + completion.encode()
    assert [isinstance(item, Contract) for item in read_items("a.csv", content)][-2:] == [True, False]


def test_completion_keeps_its_leading_space():
    (contract,) = read_items("a.csv", format_rows([["prompt", "completion"], ["Rent?", " Monthly"]]))
    assert contract.training_record == {"prompt": "Rent?", "completion": " Monthly"}


@pytest.mark.parametrize("suffix", [".csv", ".json", ".jsonl"])
def test_encoding_is_detected_after_a_long_ascii_prefix(suffix):
    records = [{"client": "Bolt", "text": "rent " * 70_000 + "due"}, {"client": "Müller", "text": PHRASES[12]}]
    lines = [json.dumps(record, ensure_ascii=False) for record in records]
    contents = {".csv": format_rows(list_rows(records)), ".json": f"[{','.join(lines)}]", ".jsonl": "\n".join(lines)}
    for encoding in ("cp1252", "utf-8"):
        check_round_trip(f"a{suffix}", contents[suffix].encode(encoding), records)


def test_json_file_can_be_one_indented_object():
    check_round_trip("a.json", json.dumps(record := {"client": "Acme", "text": "Rent"}, indent=2), [record])


@pytest.mark.parametrize("suffix", FORMATTERS)
def test_oversized_record_is_refused(suffix, monkeypatch):
    for module in (contracts, tables):
        monkeypatch.setattr(module, "MAXIMUM_CONTRACT_BYTES", 1000)
    monkeypatch.setattr(tables, "JSON_BLOCK_LENGTH", 700)
    contract, problem = read_items(f"a{suffix}", FORMATTERS[suffix]([{"text": "Rent"}, {"text": "a" * 1100}]))
    assert contract.text == "Rent" and problem.kind == "unreadable" and "exceeds" in problem.detail


@pytest.mark.parametrize(
    ("name", "content"),
    [("a.txt", "Rent"), ("a.jsonl", '{"text": "Rent"}'), ("a.csv", "text\nRent"), ("a.eml", "Subject: a\n\nRent")],
)
def test_compressed_content_is_read_under_its_plain_name(name, content):
    assert [item.text for item in read_items(name, gzip.compress(content.encode()))] == ["Rent"]


def test_compressed_document_is_limited(monkeypatch):
    monkeypatch.setattr(sources, "MAXIMUM_CONTRACT_BYTES", 1000)
    (problem,) = read_items("a.txt", gzip.compress(b"a" * 1001))
    assert "exceeds" in problem.detail


@pytest.mark.parametrize(
    ("array", "expected"),
    [
        (pyarrow.array([1_700_000_000_123_456_700], pyarrow.timestamp("ns")), "2023-11-14 22:13:20.123456700"),
        (pyarrow.array([0], pyarrow.timestamp("ms", "No/Such_Zone")), "1970-01-01 00:00:00Z"),
        (pyarrow.array([[1]], pyarrow.list_(pyarrow.time64("ns"))), ["00:00:00.000000001"]),
        (pyarrow.array([1], pyarrow.duration("ns")), "1 ns"),
        (pyarrow.array([10452.002], pyarrow.float32()), 10452.002),
        (pyarrow.array([decimal.Decimal("12.50")]), 12.5),
        (pyarrow.array([decimal.Decimal("12345678901234567.89")]), "12345678901234567.89"),
        (pyarrow.array(["Acme"]).dictionary_encode(), "Acme"),
        (pyarrow.array([b"M\xfcller"]).view(pyarrow.string()), "M\udcfcller"),
        (pyarrow.array([[("client", "Acme")]], pyarrow.map_(pyarrow.string(), pyarrow.string())), {"client": "Acme"}),
        (pyarrow.array([[{"a": 1}, {"b": [2]}, None]]), [{"a": 1}, {"b": [2]}, None]),
        (pyarrow.array([[1, 2]], pyarrow.list_(pyarrow.int8(), 2)), [1, 2]),
    ],
    ids=lambda value: str(getattr(value, "type", "")),
)
def test_parquet_value_is_that_of_json(array, expected):
    column = pyarrow.concat_arrays([array] * 100)
    pyarrow.parquet.write_table(pyarrow.table({"value": column, "text": [b"Rent"] * 100}), output := io.BytesIO())
    items = read_items("a.parquet", output.getvalue())
    assert [(item.text, item.fields) for item in items] == [("Rent", (("value", expected),))] * 100


def test_parquet_index_of_consecutive_numbers_is_a_field():
    index = {"kind": "range", "name": "matter", "start": 1001, "stop": 1201, "step": 2}
    table = pyarrow.table({"text": ["Rent"] * 100}, metadata={"pandas": json.dumps({"index_columns": [index]})})
    pyarrow.parquet.write_table(table, output := io.BytesIO())
    fields = [item.fields for item in read_items("a.parquet", output.getvalue())]
    assert fields == [(("matter", number),) for number in range(1001, 1201, 2)]
    pyarrow.parquet.write_table(table.slice(2), output := io.BytesIO())
    assert {item.fields for item in read_items("a.parquet", output.getvalue())} == {()}


def test_name_of_a_partition_is_not_trained_on():
    Path("text=x").mkdir()
    assert [item.text for item in read_items("text=x/a.parquet", format_parquet([{"body": "Rent"}]))] == ["Rent"]


def test_parquet_file_of_spark_can_have_the_year_9999():
    table = pyarrow.table({"expiry": [datetime.datetime(9999, 12, 31)], "text": ["Rent"]})
    pyarrow.parquet.write_table(table, output := io.BytesIO(), use_deprecated_int96_timestamps=True)
    assert read_items("a.parquet", output.getvalue())[0].fields == (("expiry", "9999-12-31 00:00:00"),)


def test_tool_calls_are_equal_in_parquet_and_json_lines():
    calls = [{"function": {"name": "find", "arguments": {name: "4B"}}} for name in ("unit", "topic")]
    records = [
        {"messages": [{"role": "user", "content": "Rent?"}, {"role": "assistant", "tool_calls": [call]}]}
        for call in calls
    ]
    expected = [item.training_record for item in read_items("a.jsonl", FORMATTERS[".jsonl"](records))]
    contents = [format_parquet(records)]
    if hasattr(pyarrow, "json_"):
        table = pyarrow.table({"messages": [list(map(json.dumps, record["messages"])) for record in records]})
        table = table.cast(pyarrow.schema([("messages", pyarrow.list_(pyarrow.json_()))]))
        pyarrow.parquet.write_table(table, output := io.BytesIO())
        contents.append(output.getvalue())
    for content in contents:
        assert [item.training_record for item in read_items("a.parquet", content)] == expected


def test_missing_and_fractional_contract_numbers_are_those_of_the_source():
    records = [{"contract": number, "text": "Rent"} for number in (7.0, 7, float("nan"), 7.5)]
    for suffix in (".jsonl", ".json", ".parquet"):
        groups = [item.group for item in read_items(f"a{suffix}", FORMATTERS[suffix](records))]
        assert groups == ["7", "7", None, "7.5"]
    rows = [["contract", "text"], *([value, "Rent"] for value in ("7.0", "7 ", "7.10", "NA", "NULL", "\\N", " "))]
    assert [item.group for item in read_items("a.csv", format_rows(rows))] == ["7", "7", "7.10", *[None] * 4]
