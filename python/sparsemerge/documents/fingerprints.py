"""Keyed fingerprints of a text. They are stored, so a change needs new formats of the corpus and the exclusions."""

import hashlib
import re
import secrets
from collections.abc import Sequence
from pathlib import Path
from typing import Any

import filelock
import numpy
from numpy.typing import NDArray

from sparsemerge.documents.similarity import hash_shingles
from sparsemerge.durable import replace_file

# Winnowing keeps the smallest of this many consecutive shingles. Texts with 16 words in common share a fingerprint.
WINDOW_LENGTH = 12
FINGERPRINT_TYPE = numpy.dtype("<i8")
METADATA_FIELDS = {"role", "weight"}
# Of JSON inside a string, such as the result of a tool, at any depth.
ESCAPE_SEQUENCE = re.compile(r"\\++(?:u([0-9a-fA-F]{4})|[nrtf])?")
KEY_FILE_NAME, KEY_LENGTH = "covered-files.key", 32

# The digest of all words, followed by the sampled shingles in the order of the text.
Fingerprints = NDArray[numpy.int64]


def load_key(directory: Path, is_writable: bool) -> bytes:
    """Returns the key in `directory`, or else a new one, which it stores if `is_writable`."""
    if not (path := directory / KEY_FILE_NAME).exists():
        if not is_writable:
            return secrets.token_bytes(KEY_LENGTH)
        with filelock.FileLock(f"{path}.lock", mode=0o600):
            if not path.exists():
                replace_file(path, secrets.token_bytes(KEY_LENGTH))
    return path.read_bytes()[:KEY_LENGTH]


def compute_key_digest(key: bytes) -> str:
    """Is stored beside fingerprints, to reveal a lost or damaged key."""
    return hashlib.sha256(key).hexdigest()


def compute_fingerprints(record: dict[str, Any], key: bytes, is_excluded: bool = False) -> Fingerprints:
    """Ignores letter case, punctuation and spacing. The sample, and so each comparison, is independent of `key`.

    Escapes are decoded. Unless `is_excluded`, the sample also has their raw spelling, as in texts of 0.6.0.
    """
    shingles = hash_shingles(text := _join_strings(record), numpy.uint64)
    minima = _winnow_shingles(shingles)
    if "\\" in text:
        decoded_minima = _winnow_shingles(hash_shingles(_decode_escapes(text), numpy.uint64))
        minima = decoded_minima if is_excluded else numpy.append(minima, decoded_minima)
    sample = _remove_duplicates(minima).astype("<u8").tobytes()
    messages = [b"digest" + shingles.astype("<u8").tobytes(), *(sample[i : i + 8] for i in range(0, len(sample), 8))]
    keyed_hash, digests = hashlib.blake2b(key=key, digest_size=8), []
    for message in messages:
        (message_hash := keyed_hash.copy()).update(message)
        digests.append(message_hash.digest())
    return decode_fingerprints(b"".join(digests))


def hash_checksum(checksum: str, key: bytes) -> Fingerprints:
    """Returns a digest without a sample for the result of extraction.format_checksum."""
    return decode_fingerprints(hashlib.blake2b(f"checksum {checksum}".encode(), key=key, digest_size=8).digest())


def compute_key(text: str, kind: str) -> int:
    """Returns a digest of 63 bits, which depends on no secret."""
    content = text if kind == "text" else f"{kind}\0{text}"
    return int.from_bytes(hashlib.sha256(content.encode()).digest()[:8]) >> 1


def compute_group_key(group: str) -> int:
    """Identifies the records that have `group` as their "contract" field."""
    return compute_key(ascii(group), "group")


def join_fingerprints(group_key: int, records: Sequence[Fingerprints]) -> Fingerprints:
    """Returns those of the contract that consists of `records`. `group_key` takes the place of the digest."""
    sample = numpy.concatenate([numpy.empty(0, FINGERPRINT_TYPE), *(record[1:] for record in records)])
    return numpy.append(group_key, _remove_duplicates(sample))


def decode_fingerprints(content: bytes) -> Fingerprints:
    """Is the inverse of `tobytes`."""
    return numpy.frombuffer(content, FINGERPRINT_TYPE)


def _remove_duplicates(values: NDArray[Any]) -> NDArray[Any]:
    """Keeps the first of equal values, and the order."""
    return values[numpy.sort(numpy.unique(values, return_index=True)[1])]


def _winnow_shingles(shingles: NDArray[numpy.uint64]) -> NDArray[numpy.uint64]:
    windows = numpy.lib.stride_tricks.sliding_window_view(shingles, max(1, len(shingles) - WINDOW_LENGTH + 1))
    minima: NDArray[numpy.uint64] = windows.min(0)
    return minima[numpy.append(True, minima[1:] != minima[:-1])]


def _join_strings(value: object) -> str:
    if isinstance(value, dict):
        value = [item for name, item in value.items() if name not in METADATA_FIELDS]
    return " ".join(map(_join_strings, value)) if isinstance(value, list) else str(value)


def _decode_escapes(text: str) -> str:
    """Replaces escaped white space and other backslashes by a space, which separates words as they do."""
    text = ESCAPE_SEQUENCE.sub(lambda match: chr(int(match[1], 16)) if match[1] else " ", text)
    return text.encode("utf-16", "surrogatepass").decode("utf-16", "replace")
