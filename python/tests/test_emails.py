"""An email yields what a mail program shows, and no irregular header loses a part or an exclusion."""

import base64
import quopri
import random

import pytest
from test_containers import describe_items
from test_exclusions import enter_directory
from test_field_exclusions import list_used_texts
from test_tables import read_items

__all__ = ["enter_directory"]

IRREGULAR_HEADERS = [
    *(b"Cc: unlisted-recipients:; (none)", b"Cc: team:; a@firm.example", b"Cc: .Legal <a@firm.example>", b"Cc: a@"),
    *(b"Cc: =?utf-8?q?Jane=0A_Doe?= <a@firm.example>", b'Cc: "Jane <a@firm.example', b"Cc: \xfc\xff <@>", b"Cc:"),
    *(b"Message-ID: <[a", b"Date: 31 Feb 99999", b"Bcc: =?x?b?A?=", b"Bcc: =?hex?q?a?=", b"Bcc: " + b"(" * 2000),
    *(b"X-Note: a\r\nline without a name", b"X-Note : a", b"Content-Disposition: inline; a*0=b; a*=c"),
]


def format_part(content, *headers):
    return b"\r\n".join([*headers, b"", content])


def format_multipart(subtype, *parts):
    body = b"".join(b"--%s\r\n%s\r\n" % (subtype, part) for part in parts) + b"--%s--\r\n" % subtype
    return format_part(body, b"Content-Type: multipart/%s; boundary=%s" % (subtype, subtype))


def describe_email(content):
    items = describe_items("a.eml", b"Subject: Lease\r\n" + content)
    return {name.removeprefix("a.eml/"): value for name, value in items.items()}


@pytest.mark.parametrize(
    ("header", "pattern"),
    [
        *(
            (b"To: " + recipients, pattern)
            for recipients in [
                b"Bob <bob@bolt.example>; Jane Doe <jane@acme.example>; cy@bolt.example",
                b"Jane Doe [Legal] <jane@acme.example>",
                b'"Doe, Jane" <jane@acme.example>, Bob <bob@bolt.example>',
                b"'Jane Doe' <'jane@acme.example'>",
                b"jane@acme.example (Jane Doe)",
                b"team: Jane\r\n\tDoe <jane @ acme.example>; other: bob@bolt.example;",
                b"Jane Doe [mailto:jane@acme.example]",
                b"Bob Roe, =?utf-8?B?SmFuZSBEb2U?= <JANE@ACME.example.>",
            ]
            for pattern in ("to=jane@acme.example", "to=Jane Doe")
        ),
        (b"To: Jane @ Acme <jane@acme.example>", "to=*@acme.example"),
        (b"To: bob@bolt.example\r\nTo: jane@xn--mller-kva.example", "to=*@müller.example"),
        (b"To: jane(legal)@acme.\r\n example", "to=jane@acme.example"),
        (b"To: Jane Doe <jane@acme.example>", "to=Jane Doe <jane@acme.example>"),
        (b"Keywords: lease, privileged", "keywords=privileged"),
        (b"Subject: =?utf-8?q?Why?_Project_Falcon?=", "subject=*Project Falcon"),
        (b"Sender: jane@acme.example", "from=*@acme.example"),
        (b"From: J\xfcrgen <j@acme.example>", "from=Jürgen"),
        (b"Subject: RE: Project\r\n\tFalcon", "subject=*Project Falcon*"),
        (b"Subject: =?utf-8?Q?Project=C2=A0Fal?=\r\n =?utf-8?Q?con?=", "subject=Project Falcon"),
        (b"Subject: =?utf-8?Q?M=C3?= =?UTF-8?Q?=BCller?=", "subject=Müller"),
        (b"From: =?utf-8?Q?Ac?=\r\n =?utf-8?Q?me?= <a@client.example>", "from=Acme"),
        (b"Subject: =?iso-8859-1?Q?O=92Brien?=", "subject=O'Brien"),
        (b"Subject: =?gb2312?B?" + base64.b64encode("朱镕".encode("gbk")) + b"?=", "subject=朱镕"),
        (b"Subject: =?utf-8?B?" + base64.b64encode(("Müller" + " x" * 1000).encode()) + b"?=", "subject=Müller *"),
        (b"Subject: =?x-unknown?Q?M=FCller?=", "subject=Müller"),
        (b"Subject: =?ks_c_5601-1987?B?" + base64.b64encode("삼성".encode("cp949")) + b"?=", "subject=삼성"),
        (b"Subject: " + "契約".encode("iso-2022-jp"), "subject=契約"),
    ],
)
def test_header_is_matched_among_irregular_ones(header, pattern):
    for seed in range(8):
        generator = random.Random(seed)
        headers = generator.sample([header, *generator.sample(IRREGULAR_HEADERS, seed)], seed + 1)
        attachment = format_part(b"Rent", b"Content-Disposition: attachment; filename=a.txt")
        content = b"\r\n".join([*headers, format_multipart(b"mixed", format_part(b"Notice"), attachment)])
        assert list_used_texts("a.eml", content, "*@other.example") == ["Notice", "Rent"]
        assert list_used_texts("a.eml", content, pattern) == []


@pytest.mark.parametrize(
    ("parameters", "expected"),
    [
        (b"filename=Memo privileged.txt", "Memo privileged.txt"),
        (b'filename="=?iso-8859-1?Q?M=FCller?=.txt"', "Müller.txt"),
        (b"filename*0*=utf-8''M%C3; filename*1*=%BCller.txt", "Müller.txt"),
        (b"filename*=x-unknown''M%FCller.txt", "Müller.txt"),
        (b'filename="M\xfcller.txt"', "Müller.txt"),
        (b'filename="a.txt"; size*0=1; size*=2', "a.txt"),
        (b"filename=\"M_ller.txt\"; filename*=UTF-8''M%C3%BCller.txt", "Müller.txt"),
        (b"filename=Lease; Acme.txt; size=4", "Lease; Acme.txt"),
        (b"filename=Lease", "Lease.txt"),
        (b"size=4", "attachment.txt"),
    ],
)
def test_attachment_has_its_name(parameters, expected):
    assert describe_email(format_part(b"Rent", b"Content-Disposition: attachment; " + parameters)) == {expected: "Rent"}


@pytest.mark.parametrize("name", ["a.txt", "b.txt", "c.txt", "d.txt"])
def test_each_name_of_an_attachment_is_matched(name):
    content_type = b"Content-Type: text/plain; name*=utf-8''a.txt; name=b.txt"
    part = format_part(b"Rent", content_type, b"Content-Disposition: attachment; filename=c.txt; filename*=''d.txt")
    assert list_used_texts("a.eml", part, "e.txt") == ["Rent"] and list_used_texts("a.eml", part, name) == []


def test_lines_that_may_be_body_or_header_are_reported():
    problem, contract = read_items("a.eml", b"Subject: Lease\nNotice\nTo: the Buyer\nRent")
    assert "1 lines before its last header" in problem.detail and contract.text == "Rent"


def test_only_an_alternative_of_an_html_body_is_omitted():
    html = format_part(b"<p>Pay <s>30</s> 45", b"Content-Type: text/html")
    alternatives = format_multipart(b"alternative", format_part(b"Pay 30 45"), format_multipart(b"related", html))
    content = format_multipart(b"mixed", format_part(b"Before"), alternatives, format_part(b"After"))
    assert describe_email(content) == {"body.txt": "Before", "body.html": "Pay 45", "body-2.txt": "After"}


@pytest.mark.parametrize("disposition", [b"inline", b"attachment; filename=a.txt"])
@pytest.mark.parametrize(
    ("charset", "content", "expected"),
    [
        (b"iso-2022-jp", b"\x1b$B-!\x1b(B" + "賃料".encode("iso-2022-jp"), "①賃料"),
        (b"shift_jis", "①賃料".encode("cp932"), "①賃料"),
        (b"gb2312", "喆租金".encode("gbk"), "喆租金"),
        (b"iso-8859-15", "€1,200".encode("iso-8859-15"), "€1,200"),
        (b"iso-8859-1", "€1,200".encode(), "€1,200"),
        (b"utf-7", "€1,200".encode("utf-7"), "€1,200"),
        (b"utf-16", "€1,200".encode("utf-16"), "€1,200"),
        (
            b"utf-8; format=flowed; delsp=yes",
            b"shall indem \r\nnify  \r\nit\r\n\r\n Rent",
            "shall indemnify it\n\nRent",
        ),
    ],
)
def test_text_is_read_in_its_declared_charset(charset, content, expected, disposition):
    headers = b"Content-Type: text/plain; charset=" + charset, b"Content-Disposition: " + disposition
    part = format_part(base64.b64encode(content).rstrip(b"="), *headers, b"Content-Transfer-Encoding: BASE64 ")
    assert list(describe_email(part).values()) == [expected]


def test_undeclared_escape_sequences_are_not_text():
    assert describe_email(format_part("賃料".encode("iso-2022-jp"))) == {"body.txt": "unreadable"}


@pytest.mark.parametrize(
    ("encoding", "encode"),
    [(b"base64", base64.encodebytes), (b"quoted-printable", quopri.encodestring), (b"8bit", bytes)],
)
def test_attached_email_is_read_in_any_transfer_encoding(encoding, encode):
    inner = b"From: a@acme.example\r\n" + format_multipart(b"related", format_part("Grüße".encode()))
    part = format_part(encode(inner), b"Content-Type: message/rfc822", b"Content-Transfer-Encoding: " + encoding)
    content = format_multipart(b"mixed", format_part(b"Notice"), part)
    assert describe_email(content) == {"body.txt": "Notice", "attachment.eml/body.txt": "Grüße"}
    assert list_used_texts("a.eml", content, "from=*@acme.example") == ["Notice"]


@pytest.mark.parametrize(
    ("part", "expected"),
    [
        (b"Content-Disposition: attachment;\nfilename=a.txt\nContent-Transfer-Encoding: base64\n\nUmVudA==", "Rent"),
        (b"X-Note: a\nline without a name\nContent-Type: text/html\n\n<s>Fee</s>Rent", "Rent"),
        (b"Content-Transfer-Encoding: base64\n\nUmVudA==\n\nIGk=\n\ncyBkdWU=\n\nUnsubscribe here", "Rent is due"),
        (b"Content-Transfer-Encoding: base64\n\nUmVudA==\r\n\r\nIGlzIGR1ZS4u\r\n", "Rent is due.."),
        (b"Content-Transfer-Encoding: base64\n\nUmVudA==\n\nConfidential\nand privileged.", "Rent"),
        *(
            (b"Content-Transfer-Encoding: base64\n\nUmVudA==\n\n%s\n\nA footer" % word, "Rent")
            for word in (b"NOTE", b"Confidential", b"2027")
        ),
        (b"Content-Transfer-Encoding: base64\n\nUmVudA==\n\n-- \nThe footer of a list", "Rent"),
        (b'Content-Type: text/plain; charset="a\0"\n\nRent', "Rent"),
        (b"Content-Type: text/plain\nRent\nNote: due", "Rent\nNote: due"),
    ],
)
def test_irregular_part_has_its_text(part, expected):
    for content in (part, format_multipart(b"mixed", part)):
        assert list(describe_email(content).values()) == [expected]


def test_email_without_its_boundary_is_reported():
    content = format_part(b"--a\r\n\r\nRent\r\n--a--", b"Content-Type: multipart/mixed; boundary=b")
    assert describe_email(content) == {"attachment": "unreadable"}
