"""Keeps a doubtful file out of training until its content is approved, and stores the approvals."""

import hashlib
import json
import secrets
import shlex
from collections.abc import Collection, Iterable
from pathlib import Path
from typing import TYPE_CHECKING, NamedTuple

import filelock

from sparsemerge.documents.exclusion_store import list_revocations, store_revocation
from sparsemerge.documents.extraction import Extraction, Problem
from sparsemerge.documents.storage import format_location
from sparsemerge.durable import replace_file
from sparsemerge.errors import SparsemergeError

if TYPE_CHECKING:
    from sparsemerge.documents.contracts import Contract

FILE_NAME, FORMAT_VERSION = "approvals.json", 2
# A revocation is a line of exclusions.txt with a random id and this many digits of each key.
REVOKED_KEY_LENGTH = 16


class Approval(NamedTuple):
    """`key` alone decides. The `path`, stored as an absolute one, and the `reasons` select it for revocation."""

    key: str
    path: str
    reasons: tuple[str, ...]


def compute_approval_key(content: bytes, extraction: Extraction) -> str:
    """Identifies a file's `content`, its linked files and its text. Returns "" if `extraction` has no doubts."""
    if not extraction.doubts:
        return ""
    parts = content, extraction.linked_digest, extraction.text.encode(errors="surrogatepass")
    return hashlib.sha256(b"".join(hashlib.sha256(part).digest() for part in parts)).hexdigest()


def check_quarantine(contract: "Contract", approved_keys: frozenset[str]) -> Problem | None:
    """Returns the Problem that replaces `contract` if it lacks an approval."""
    for approval in contract.approvals:
        if approval.key not in approved_keys:
            cause = "it needs an approval" if approval == contract.file_approval else "it may have hidden text"
            return Problem(approval.path, "quarantined", f"{cause} ({', '.join(approval.reasons)})")
    return None


def describe_quarantine(file_count: int, data_paths: Iterable[Path], member_directory: Path) -> str:
    """Returns a sentence with the command that lists the quarantined files."""
    flags = [f"--directory={member_directory}"] * (member_directory / "member.toml").exists()
    command = shlex.join(
        ["sparsemerge-review", "list", *(f"--data={format_location(path)}" for path in data_paths), *flags]
    )
    return f"{file_count} quarantined files need approval; review them with `{command}` and any --exclude flags"


def load_approved_keys(member_directory: Path) -> frozenset[str]:
    """Returns the `approval_key` of each approved contract."""
    return frozenset(approval.key for approval in load_approvals(member_directory))


def load_approvals(member_directory: Path) -> list[Approval]:
    """Returns all approvals, including those of changed, removed and excluded files.

    It applies the revocations whose ids the file lacks, so that an old copy of the file does not undo them.
    """
    try:
        content = json.loads((path := member_directory / FILE_NAME).read_bytes())
        if (version := content["format_version"]) not in (1, FORMAT_VERSION):
            raise SparsemergeError(f"{path} has format version {version}, expected {FORMAT_VERSION}; upgrade")
        applied_ids = set(content.get("revocations", ()))
        revocations = (words for words in list_revocations(member_directory) if words[0] not in applied_ids)
        revoked_keys = {key for _, *keys in revocations for key in keys}
        approvals = (Approval(key, location, tuple(reasons)) for key, location, reasons in content["approvals"])
        return [item for item in approvals if item.key[:REVOKED_KEY_LENGTH] not in revoked_keys]
    except FileNotFoundError:
        return []
    except (ValueError, LookupError, TypeError) as error:
        raise SparsemergeError(f"{path} is damaged: {error}; restore it, or delete it and approve again") from error


def update_approvals(member_directory: Path, added: Iterable[Approval], revoked_keys: Collection[str] = ()) -> None:
    """Makes all changes durably, or none."""
    with filelock.FileLock(f"{member_directory / FILE_NAME}.lock", mode=0o600):
        if revoked_keys:
            keys = sorted(key[:REVOKED_KEY_LENGTH] for key in revoked_keys)
            store_revocation(member_directory, [secrets.token_hex(4), *keys])
        approvals = sorted({*load_approvals(member_directory), *added})
        applied_ids = [words[0] for words in list_revocations(member_directory)]
        content = json.dumps({"format_version": FORMAT_VERSION, "approvals": approvals, "revocations": applied_ids})
        replace_file(member_directory / FILE_NAME, content.encode())
