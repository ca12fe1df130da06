import argparse
import csv
import itertools
import json
import random
import re
import unicodedata

import pytest

from sparsemerge.documents.contracts import Contract, read_file
from sparsemerge.errors import SparsemergeError
from sparsemerge.redaction.redactor import Redactor
from sparsemerge.redaction.settings import list_redaction_lines, load_redactor
from sparsemerge.redaction.term_list import read_terms

TERMS = [
    "Acme",
    "Müller & Söhne GmbH",
    "O'Brien",
    "$4,750,000",
    "Northwind L.L.C.",
    "Straße",
    "三菱商事",
    "삼성",
    "Tobe",
]


def redact_text(text, terms=TERMS):
    return Redactor(terms).redact_texts([text])[0]


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        ("ACME and acme", "# and #"),
        ("Acme's, Acme\u2019s and Acmes goods", "#'s, #\u2019s and # goods"),
        ("by Müller\r\n  &\tSöhne\xa0GmbH.", "by #."),
        ("MULLER AND SOHNE GMBH", "#"),
        (unicodedata.normalize("NFD", "(Müller & Söhne GmbH)"), "(#)"),
        ("\uff21\uff43\uff4d\uff45\u2122", "#\u2122"),
        ("Ac\xadme, Ac\u200bme, Ac-\nme, A C M E", "#, #, #, #"),
        ("O\u2019Brien, O\u02bcBrien, OBrien", "#, #, #"),
        ("USD 4750000 or $4 750 000.00", "USD # or $#.00"),
        ("North-\nwind, LLC; NorthwindLLC", "#; #"),
        ("STRASSE", "#"),
        ("Acme2024 acme_corp legal@acme.com theAcme", "#2024 #_corp legal@#.com the#"),
        ("本契約は三菱\n商事と", "本契約は#と"),
        (unicodedata.normalize("NFD", "삼성은"), unicodedata.normalize("NFD", "#은")),
        ("Acme\u0301 Acme", "# #"),
        ("Acmeology, pacme, 14,750,000 and to be", "Acmeology, pacme, 14,750,000 and to be"),
        ("", ""),
    ],
)
def test_term_is_found_in_every_spelling(text, expected):
    assert redact_text(text) == expected.replace("#", "[REDACTED]")


def test_overlapping_terms_leave_no_part():
    assert redact_text("the First Acme Bank Trust fund", ["First Acme", "Acme Bank Trust"]) == "the [REDACTED] fund"


def test_each_of_100_000_terms_is_found_across_chunks():
    generator = random.Random(0)
    terms = [" ".join("".join(generator.choices("bcdfgklmz", k=7)) for _ in range(2)) for _ in range(100_000)]
    text = "".join(f"between {term.upper().replace(' ', chr(10))}; " for term in terms)
    assert redact_text(text, terms) == "between [REDACTED]; " * len(terms)


@pytest.mark.parametrize(
    "record",
    [
        {"text": "Sold to Northwind LLC."},
        {"prompt": "Who is Northwind", "completion": " LLC? A buyer."},
        {"instruction": "Name it.", "input": "Northwind\nLLC", "output": "NORTHWIND LLC"},
        {
            "system": "You act for Northwind LLC.",
            "messages": [
                {"role": "user", "content": [{"text": "Is northwind llc liable?"}]},
                {
                    "role": "assistant",
                    "content": "Checking.",
                    "tool_calls": [
                        {"type": "function", "function": {"arguments": {"Northwind LLC": 4750000}}},
                        {"type": "function", "function": {"arguments": json.dumps({"q": "Müller & Söhne GmbH"})}},
                    ],
                },
            ],
        },
        {
            "messages": [{"role": "user", "content": "Term?"}, {"role": "assistant", "content": "A year."}],
            "documents": [{"type": "Lease of Northwind LLC", "Northwind LLC": "Tenant"}],
            "chat_template_kwargs": {"parties": {"Northwind LLC": {"role": "Agent of Northwind LLC"}}},
        },
    ],
)
def test_every_field_of_a_record_is_redacted(tmp_path, record):
    (path := tmp_path / "records.jsonl").write_text(json.dumps(record))
    (contract,) = read_file(path)
    redacted = Redactor([*TERMS, "user", "content"]).redact_contract(contract)
    assert "[REDACTED]" in redacted.text
    assert not re.search("(?i)northwind|llc|4750000|hne", redacted.text)
    assert redacted.training_record.keys() == contract.training_record.keys()
    messages = [item.training_record.get("messages", []) for item in (redacted, contract)]
    assert [message["role"] for message in messages[0]] == [message["role"] for message in messages[1]]


@pytest.mark.parametrize("encoding", ["utf-8", "utf-8-sig", "utf-16", "cp1252"])
@pytest.mark.parametrize(
    ("name", "content"),
    [
        ("terms.txt", "Société Générale de Crédit\r\n\r\n  Acme, Inc. \r\nO\u2019Brien"),
        ("terms.txt", 'Société Générale de Crédit\t"Acme, Inc."\r\nO\u2019Brien\t\r\n'),
        ("terms.csv", 'Société Générale de Crédit,"Acme, Inc."\r\nO\u2019Brien,\r\n'),
        ("terms.CSV", "Société Générale de Crédit;Acme, Inc.\r\nO\u2019Brien;\r\n"),
    ],
)
def test_list_is_read_as_windows_saves_it(tmp_path, name, content, encoding):
    (path := tmp_path / name).write_bytes(content.encode(encoding))
    redacted = redact_text("Société Générale de Crédit, Acme Inc and O'Brien", read_terms(path))
    assert redacted == "[REDACTED], [REDACTED] and [REDACTED]"


@pytest.mark.parametrize(
    ("content", "expected"),
    [
        (b"", "no term"),
        (b"\r\n---\r\n", "no term"),
        (b"{\\rtf1 Acme\\par}", "plain text"),
        (b"PK\x03\x04", "plain text"),
    ],
)
def test_unusable_list_is_refused_before_it_is_stored(tmp_path, content, expected):
    (path := tmp_path / "terms.txt").write_bytes(content)
    with pytest.raises(SparsemergeError, match=expected):
        list_redaction_lines(argparse.Namespace(redact=[path], pseudonymize=[]))


def test_revision_follows_the_terms_of_the_list(tmp_path):
    (path := tmp_path / "terms.txt").write_text("Acme\nO'Brien\n")
    lines = ["*.pdf", *list_redaction_lines(argparse.Namespace(redact=[path], pseudonymize=[]))]
    revision = load_redactor(lines).revision
    assert load_redactor(lines[:1]).revision == "" != revision
    path.write_text("o'brien\r\nACME\r\n")
    assert load_redactor(lines).revision == revision
    path.write_text("Acme\nO'Brien\nNorthwind\n")
    assert load_redactor(lines).revision != revision
    path.unlink()
    with pytest.raises(SparsemergeError, match=f"lifted: redact: {path}"):
        load_redactor(lines)


def pseudonymize_text(kind, text):
    pytest.importorskip("babel")
    pytest.importorskip("faker")
    return load_redactor([f"pseudonymize: {kind}"]).redact_contract(Contract(text, "", "")).text


@pytest.mark.parametrize(
    "form",
    [
        "${},750,000",
        "US$ {}75 million",
        "{}.750.000,00 €",
        "CHF {}'750'000",
        "{} 750 000 euros",
        "$100-{}75",
        "{},750,000",
    ],
)
def test_pseudonym_of_an_amount_is_independent_of_its_digits(form):
    texts = {pseudonymize_text("amounts", f"Section 4.2: pay {form.format(digit)} in 30 days.") for digit in "47"}
    (text,) = texts
    assert re.sub(r"\d", "0", text) == re.sub(r"\d", "0", f"Section 4.2: pay {form.format(4)} in 30 days.")
    assert text.startswith("Section 4.2: pay ") and text.endswith(" in 30 days.")


def test_amount_has_one_pseudonym_per_contract():
    form = "Contract {}: Four Million Seven Hundred Fifty Thousand Dollars ($4,750,000), of which $4,750,000 is due."
    figures = [re.findall(r"\d,[\d,]+", pseudonymize_text("amounts", form.format(index))) for index in range(29)]
    assert all(len(items) == 3 and len(set(items)) == 1 for items in figures)
    assert len({items[0] for items in figures}) > 25


def test_names_get_pseudonyms_and_defined_terms_remain():
    text = (
        'This Agreement is between VANTERRA HOLDINGS, INC. ("Vanterra") and Margaret Okonkwo (the "Licensee"). '
        "The Licensee shall pay Vanterra. Ms. Okonkwo shall notify Vanterra's counsel."
    )
    result = pseudonymize_text("names", text)
    assert not re.search("(?i)vanterra|margaret|okonkwo", result)
    expected = (
        r'This Agreement is between (\w+), INC. \("(\w+)"\) and \w+ (\w+) \(the "Licensee"\). '
        r"The Licensee shall pay \2. Ms. \3 shall notify \2's counsel."
    )
    assert re.fullmatch(expected, result), result


@pytest.mark.parametrize("delimiter", ",;\t|")
def test_each_cell_of_a_list_is_redacted_whatever_the_other_cells_hold(tmp_path, delimiter):
    notes = ["a@x.example; b@x.example", "one, two", "first\nsecond\nthird", 'the "old" name', "x | y", "4,750,000"]
    for seed in range(200):
        generator, names = random.Random(seed), ["Zanzibar Holdings", "Quixote, Inc.", "Tamarind"]
        note_count, notes_of_list = generator.randrange(3), generator.sample(notes, generator.randint(1, 2))
        rows = [
            [name, *generator.choices(notes_of_list, k=note_count + seed % 2 * index)]
            for index, name in enumerate(names)
        ]
        with (path := tmp_path / "terms.csv").open("w", newline="") as file:
            csv.writer(file, delimiter=delimiter).writerows(row[::-1] if seed % 3 else row for row in rows)
        redacted = redact_text(f"Section 4: {' and '.join(names)} pay 750.", read_terms(path))
        assert re.fullmatch(r"Section 4: \[REDACTED] and \[REDACTED]\.? and \[REDACTED] pay 750\.", redacted), rows


@pytest.mark.parametrize("separator", [",", ", ", ";", "\t", " | "])
def test_each_cell_of_a_typed_list_is_redacted(tmp_path, separator):
    terms = ['"Bolt" Corp', 'The "Old" Mill', "Tamarind", "Quixote", "815", "Zanzibar, Inc."]
    for seed in range(100):
        cells = random.Random(seed).sample(terms, 4)
        (path := tmp_path / "terms.csv").write_text(f"{separator.join(cells[:2])}\n{separator.join(cells[2:])}\n")
        if terms[0] in cells[::2]:  # At the start of a line, its quotation marks are invalid with every delimiter.
            with pytest.raises(SparsemergeError, match="quotation marks"):
                read_terms(path)
            continue
        *redacted, rest = redact_text(" and ".join([*cells, "Other, Inc."]), read_terms(path)).split(" and ")
        assert rest == "Other, Inc." and all(re.fullmatch(r"\W*REDACTED\W*", item) for item in redacted), cells


@pytest.mark.parametrize("ending", ["", "\n", "\r\n"])
@pytest.mark.parametrize("term", ["Bolt", "Crane", "Dyer & Co"])
def test_line_that_was_appended_to_a_utf_16_list_is_redacted_or_refused(tmp_path, term, ending):
    (path := tmp_path / "terms.txt").write_bytes("Acme\r\n".encode("utf-16") + (term + ending).encode())
    try:
        assert redact_text(term, read_terms(path)) == "[REDACTED]"
    except SparsemergeError as error:
        assert "UTF-8" in str(error)


@pytest.mark.parametrize("content", ["MÃ¼ller\nÃ\x81vila", '["Müller", "Ávila"]'])
def test_garbled_and_quoted_terms_are_redacted(tmp_path, content):
    (path := tmp_path / "terms.txt").write_text(content, "utf-8")
    assert redact_text("Müller or Ávila", read_terms(path)) == "[REDACTED] or [REDACTED]"


def test_term_is_redacted_in_escaped_json_anywhere_in_a_text():
    terms = ["Müller", "Åre Ski", "𠮷田"]
    for seed in range(100):
        words = random.Random(seed).choices([*terms, "Åre\nSki", "déjà", "😀", "rent\tdue", '"a"'], k=6)
        texts = [
            " + ".join(words),
            " + ".join("[REDACTED]" if word.replace("\n", " ") in terms else word for word in words),
        ]
        for _ in range(1 + seed % 2):
            texts = [f"The result: ```{json.dumps({'party': text})}```" for text in texts]
        assert redact_text(texts[0], terms) == texts[1]


@pytest.mark.parametrize(
    ("term", "encoding"),
    [("Müller", "cp1252"), ("Müller", "mac_roman"), ("Møller", "cp850"), ("Łódź", "cp1250"), ("三菱商事", "cp932")],
)
def test_short_list_is_read_in_any_code_page(tmp_path, term, encoding):
    (path := tmp_path / "terms.txt").write_bytes(f"Acme\r\n{term}\r\n".encode(encoding))
    assert redact_text(f"Acme and {term} pay", read_terms(path)) == "[REDACTED] and [REDACTED] pay"


@pytest.mark.parametrize(
    "form",
    [
        *("<Fifty Thousand> ($<50,000.00>) Dollars", "<one million three hundred thousand> ($<5,860,000>)"),
        *(
            "$<.3725> per unit",
            "USD<.3725>",
            "<.3725> cents",
            "$            <875>",
            "| $ | <875> |",
            "-$<875>",
            "$-<875>",
        ),
        *("USD <Seventeen Million>", "Rupees <Ten Lakh> Only", "Rs. <12,34,567>/-", "Euro <875>", "<875> US$"),
        *("$<1.375> to <2.625> million", "between $<875> and <925>", "from <875> to <925> euros", "$<875>k-<925>k"),
        *("<two and one-half million> dollars", "<half a million> dollars", "a <million> dollars", "<875>,- €"),
        *("$<875> (<eight hundred seventy-five>)", "<Eight Hundred> (<800>) Dollars", "<875> million U.S. dollars"),
        *("<Seventy-Five and 50/100> Dollars", "a <seventy>-dollar fee", "<875> kr", "<12,34,567>"),
        *("$<875> and 30 days", "$<875> or 5% of the price"),
        *("<twelve> (<12>) million dollars", "<12> (<twelve>) million euros", "<fifty> dollars (<50>)", "<875> (USD)"),
        *("Price (USD): <875>", "<ten thousand> united states dollars", "(ii) <Five Hundred> Dollars"),
        "Section 4.2 binds two parties for thirty (30) days at ten percent (10)",
    ],
)
def test_no_part_of_an_amount_remains_and_the_rest_does(form):
    parts = re.split("[<>]", f"It is {form} in all.")
    result = pseudonymize_text("amounts", "".join(parts))
    match = re.fullmatch(r"([\d.,]+)".join(map(re.escape, parts[::2])), result)
    assert match and all(figure != original for figure, original in zip(match.groups(), parts[1::2], strict=True)), (
        result
    )


@pytest.mark.parametrize(
    "spellings",
    [
        ("Ørsted", "Orsted"),
        ("Łukasz Wałęsa", "Lukasz Walesa"),
        ("Đorđe", "Dorde"),
        ("Mærsk", "Maersk"),
        ("Þórður Ħal", "Thordur Hal"),
        ("Zanzibar Holdings", "Zanzibar Holding"),
        ("IBM", "IBMs"),
        ("E.ON", "E. ON", "EON"),
        ("J.Crew", "J. Crew", "JCrew"),
    ],
)
def test_each_spelling_of_a_term_matches_the_others(spellings):
    for term, text in itertools.product(spellings, repeat=2):
        assert redact_text(f"It was {text}, as agreed", [term, "Wa"]) == "It was [REDACTED], as agreed"


def test_revision_follows_the_spacing_of_a_short_term():
    assert Redactor(["Tobe"]).revision != Redactor(["Tobe", "To Be"]).revision


def test_term_is_redacted_below_the_keys_of_the_structure():
    properties = {"type": {"type": "string", "enum": ["Acme lease"]}, "acme_id": {"type": "integer"}}
    record = {
        "messages": [{"role": "acme", "content": "Rent?"}, {"role": "assistant", "content": "No", "weight": 0}],
        "tools": [{"type": "function", "function": {"parameters": {"properties": properties}}}],
    }
    contract = Contract(json.dumps(record), "", "", objective="chat")
    redacted = Redactor(["Acme", "assistant", "string", "0"]).redact_contract(contract)
    assert redacted.text == re.sub("(?i)acme", "[REDACTED]", contract.text)


@pytest.mark.parametrize(
    "text", ["It costs 875p.", "It costs $5 per share or 875 per unit.", "EUR 4 a day, and 875 per week"]
)
def test_amount_without_an_adjacent_currency_is_replaced(text):
    assert "875" not in pseudonymize_text("amounts", text)


@pytest.mark.parametrize("text", ["$5 or 875 per cent", "It is $5. Send 875 per day.", "Clause 875p(a)", "Form X875p"])
def test_figure_that_only_resembles_an_amount_remains(text):
    assert "875" in pseudonymize_text("amounts", text)


@pytest.mark.parametrize("name", ["terms.txt", "terms.csv"])
@pytest.mark.parametrize("content", ["Acme, Inc., Bolt, Crane\n", "['Acme', 'Bolt', 'Crane']\nDyer"])
def test_each_term_of_a_list_in_one_line_is_redacted(tmp_path, name, content):
    (path := tmp_path / name).write_text(content)
    actual = redact_text("Bolt or Acme or Crane or Other Inc.", read_terms(path))
    assert actual == "[REDACTED] or [REDACTED] or [REDACTED] or Other Inc."


@pytest.mark.parametrize("text", ["15 U.S.C. 78p applies", "See § 78p and Section 5p.", "Video in 720p or 1080p"])
def test_citation_or_resolution_is_no_amount_in_pence(text):
    assert pseudonymize_text("amounts", text) == text


def test_term_is_redacted_in_each_value_of_a_repeated_key():
    record = {"prompt": "Parties?", "completion": '{"party": "Acme", "party": "M\\u00fcller", "agent": "Acme"}'}
    redacted = Redactor(["Acme", "Müller"]).redact_contract(
        Contract(json.dumps(record), "", "", objective="completion")
    )
    assert redacted.training_record["completion"].count("[REDACTED]") == 3
