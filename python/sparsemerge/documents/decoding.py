"""Turns the bytes of a text file or web page into text, and reports an encoding that is in doubt."""

import codecs
import contextlib
import dataclasses
import re
from collections.abc import Callable, Mapping, Sequence
from typing import Any

import chardet
import webencodings

from sparsemerge.documents.extraction import Extraction
from sparsemerge.documents.spellings import REPLACEMENT

# DOS, Macintosh and ISO code pages are absent, because the detector confuses them with Windows-1252.
TEXT_ENCODINGS = ["ascii", "utf-8", "utf-8-sig", "utf-16", "utf-16-le", "utf-16-be", "utf-32"]
TEXT_ENCODINGS += ["cp1250", "cp1251", "cp1252", "cp1253", "cp1254", "cp932", "cp949", "gb18030"]
# Otherwise the only £ of a short English text can be taken for the Ł of Windows-1250.
PRIOR_CONFIDENCES: dict[str | None, float] = {"Windows-1252": 0.05}
# A file is refused if an encoding outside TEXT_ENCODINGS has this much more confidence.
MAXIMUM_CONFIDENCE_DEFICIT = 0.15
# With a smaller lead over another reading of its words, as in a very short file, the encoding is reported.
MINIMUM_CONFIDENCE_MARGIN = 0.03
NON_ASCII_WORD = re.compile(rb"(?<![A-Za-z\x80-\xff])[A-Za-z]*+[\x80-\xff][A-Za-z\x80-\xff]*")
LETTERS = re.compile(r"[^\W\d_]{2,}|(?<!\S)[^\W\d_](?!\S)")
# No language has such words, which a Western text has in the Greek and Cyrillic code pages.
MIXED_SCRIPTS = re.compile("[A-Za-z][\u0370-\u04ff]|[\u0370-\u04ff][A-Za-z]")
DECLARATION = re.compile(
    rb"(?is)<!--.*?(?:-->|\Z)|<(?:meta\s[^<>]*?charset|\?xml\s[^<>]*?encoding)\s*=[\s\"']*([\w.:-]+)"
)
DECLARATION_PREFIX_BYTES = 64 << 10
# The escape sequences of the 7-bit encodings of Japanese, Korean and Chinese.
ISO_2022_ESCAPE = re.compile(rb"\x1b\$[@AB()]")
# Windows writes the characters of these supersets under the standard labels.
SUPERSET_ENCODINGS = {"shift_jis": "cp932", "gbk": "gb18030", "euc-kr": "cp949", "big5": "big5hkscs"}
SUPERSET_ENCODINGS |= {"iso-2022-jp": "iso2022_jp_ext"}
NEC_ERROR_HANDLER = "sparsemerge.nec"


def detect_encoding(content: bytes) -> tuple[str, dict[str, str]]:
    """Returns the name of the codec for `content`, which may be a prefix of a file, and omissions that report a doubt.

    Raises ValueError if the encoding is clearly none of TEXT_ENCODINGS.
    """
    if _is_utf_8(content):
        return "utf-8-sig", {}
    if content.isascii() and b"\0" not in content and ISO_2022_ESCAPE.search(content):
        raise ValueError("its encoding seems to be ISO-2022, which is not supported; save it as UTF-8")
    results = chardet.detect_all(content, ignore_threshold=True, include_encodings=TEXT_ENCODINGS, max_bytes=2**31)
    scores = {item["encoding"]: item["confidence"] + PRIOR_CONFIDENCES.get(item["encoding"], 0) for item in results}
    if not (name := max(scores, key=scores.__getitem__)) or name == "ascii":
        return "utf-8", {}
    rival = chardet.detect(content, max_bytes=2**31)
    rival_name, deficit = rival["encoding"] or name, rival["confidence"] - scores[name]
    if deficit <= 0 or content.decode(rival_name, "replace") == content.decode(name, "replace"):
        if not (close_name := _find_close_encoding(content, name, results)):
            return name, {}
        rival_name = close_name
    elif deficit > MAXIMUM_CONFIDENCE_DEFICIT:
        raise ValueError(f"its encoding seems to be {rival_name}, which is not supported; save it as UTF-8")
    return name, {"possibly garbled": f"it is read as {name}, but may be {rival_name}; save it as UTF-8"}


def extract_decoded_text(content: bytes, extract: Callable[[str], Extraction], is_html: bool = False) -> Extraction:
    """Decodes a whole file, and returns the result of `extract` with the problems of the decoding."""
    name, omissions = (
        (declared, {}) if is_html and (declared := _get_declared_encoding(content)) else detect_encoding(content)
    )
    try:
        text, is_damaged = content.decode(name), False
    except UnicodeDecodeError:
        if name != "utf-8-sig":
            raise
        text, is_damaged = content.decode(name, "replace"), True
    extraction = extract(text)
    if is_damaged and (count := extraction.text.count(REPLACEMENT)):
        omissions = {"possibly garbled": f"{count} characters are not UTF-8, unlike the rest; correct them"}
    return dataclasses.replace(extraction, omissions=extraction.omissions | omissions)


def decode_charset(content: bytes, label: str) -> str:
    """Decodes `content` in the MIME charset `label`, unless it is Unicode. Raises UnicodeError or LookupError."""
    if content.startswith((codecs.BOM_UTF16_LE, codecs.BOM_UTF16_BE)) and not label.startswith("utf-32"):
        return content.decode("utf-16")
    with contextlib.suppress(UnicodeDecodeError):
        if not content.isascii() and not label.startswith(("utf-16", "utf-32")):
            return content.decode()
    if (encoding := webencodings.lookup(label)) and encoding.name != "replacement":
        label = SUPERSET_ENCODINGS.get(encoding.name, encoding.codec_info.name)
    return content.decode(label, NEC_ERROR_HANDLER if label in ("iso2022_jp_ext", "euc_jp") else "strict")


def _decode_nec_character(error: UnicodeError) -> tuple[str, int]:
    """Windows adds circled numbers and other symbols to JIS X 0208, at the code points that JIS X 0213 gave them."""
    if not isinstance(error, UnicodeDecodeError) or error.object[error.start] & 0x7F != 0x2D:
        raise error
    end = error.start + 2
    return bytes(byte | 0x80 for byte in error.object[error.start : end]).decode("euc_jis_2004"), end


codecs.register_error(NEC_ERROR_HANDLER, _decode_nec_character)


def _find_close_encoding(content: bytes, name: str, results: Sequence[Mapping[str, Any]]) -> str | None:
    """Returns an encoding that fits about as well as `name`, and in which a word has other letters."""
    confidences = {item["encoding"]: item["confidence"] for item in results}
    # A lone symbol, such as £, is a letter in some other code page.
    words = b" ".join(
        word for word in set(NON_ASCII_WORD.findall(content)) if word[1:] or word.decode(name, "replace").isalpha()
    )
    for rival_name, confidence in confidences.items():
        if confidence > confidences[name] - MINIMUM_CONFIDENCE_MARGIN:
            own_words = set(LETTERS.findall(words.decode(name, "replace")))
            other_words = set(LETTERS.findall(words.decode(rival_name, "replace"))) - own_words
            if other_words and not all(map(MIXED_SCRIPTS.search, other_words)):
                return rival_name
    return None


def _is_utf_8(content: bytes) -> bool:
    """Reports whether there are multibyte sequences, and at least two of them for each invalid one."""
    text = codecs.getincrementaldecoder("utf-8")("replace").decode(content)
    invalid_count = text.count(REPLACEMENT) - content.count(REPLACEMENT.encode())
    valid_count = len(text) - len(text.encode("ascii", "ignore")) - invalid_count
    return content.startswith(codecs.BOM_UTF8) or (valid_count >= max(1, 2 * invalid_count) and b"\0" not in content)


def _get_declared_encoding(content: bytes) -> str | None:
    """Ignores a declaration that the bytes contradict, as after an editor has saved the page in another encoding."""
    label = next(filter(None, DECLARATION.findall(content, 0, DECLARATION_PREFIX_BYTES)), b"")
    if (
        (encoding := webencodings.lookup(label.decode()))
        and not encoding.name.startswith("utf")
        and not _is_utf_8(content)
    ):
        with contextlib.suppress(UnicodeDecodeError, LookupError):
            content.decode(encoding.codec_info.name)
            return encoding.codec_info.name
    return None
