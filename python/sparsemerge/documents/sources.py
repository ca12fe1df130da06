"""What a reader reads: a file below --data, or a member of a container."""

import contextlib
import dataclasses
import gzip
import io
import lzma
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import IO, Any

from sparsemerge.documents import storage
from sparsemerge.documents.extraction import Fields, LimitError, Problem, describe_access_error
from sparsemerge.documents.quarantine import Approval
from sparsemerge.documents.renderers import RendererError
from sparsemerge.errors import SparsemergeError

# Limits one document, one record or one member of a container, each of which is held in memory.
MAXIMUM_CONTRACT_BYTES = 256 << 20
GZIP_SIGNATURE, XZ_SIGNATURE = b"\x1f\x8b\x08", b"\xfd7zXZ\0"


@dataclasses.dataclass(frozen=True)
class Source:
    """The file at `path`, or the member that has one of `member_names` in each container from that file on.

    Attributes:
        content: Of a member.
        fields: What exclusions match in a member: its path, and the headers of the emails that contain it.
        approval: The one that the file at `path` needs.
        expansion_limit: The number of bytes to which a member that is a container may expand.
        is_for_exclusions: Then contracts get no `file_approval`, and the Problem of an unsupported file its `checksum`.
    """

    path: Path
    member_names: tuple[str, ...] = ()
    content: bytes = b""
    fields: Fields = ()
    approval: Approval | None = None
    expansion_limit: int = 0
    is_for_exclusions: bool = False

    @property
    def location(self) -> str:
        """The path, continued into the containers."""
        return "/".join([str(self.path), *self.member_names])

    def has_suffix(self, *suffixes: str) -> bool:
        """Ignores the letter case of its name."""
        return self.location.lower().endswith(suffixes)

    def get_size(self) -> int:
        """Returns bytes."""
        return len(self.content) if self.member_names else storage.get_target_status(self.path).st_size

    def open_content(self) -> IO[bytes]:
        """Returns a seekable file."""
        return io.BytesIO(self.content) if self.member_names else storage.open_file(self.path)

    @contextlib.contextmanager
    def open_decompressed(self) -> Iterator[Any]:
        """Recognizes gzip and xz by content, because an object with a Content-Encoding has no such suffix."""
        with self.open_content() as file:
            signature = file.read(len(XZ_SIGNATURE))
            file.seek(0)
            if signature.startswith((GZIP_SIGNATURE, XZ_SIGNATURE)):
                with lzma.open(file) if signature == XZ_SIGNATURE else gzip.open(file) as decompressed_file:
                    yield decompressed_file
            else:
                yield file

    def read_content(self) -> bytes | None:
        """Returns the decompressed content, or None if it exceeds MAXIMUM_CONTRACT_BYTES."""
        if self.get_size() > MAXIMUM_CONTRACT_BYTES:
            return None
        with self.open_decompressed() as file:
            content: bytes = file.read(MAXIMUM_CONTRACT_BYTES + 1)
        return content if len(content) <= MAXIMUM_CONTRACT_BYTES else None

    def create_problem(self, kind: str, detail: str, is_temporary: bool = False) -> Problem:
        """Returns a Problem of the whole source."""
        return Problem(self.location, kind, detail, is_temporary, self.fields)

    def describe_error(self, error: Exception) -> Problem:
        """Returns the Problem for an exception of a reader."""
        if isinstance(error, UnicodeDecodeError):
            return self.create_problem(
                "unreadable", f"byte {error.start} is not {error.encoding}; save the file as UTF-8"
            )
        if isinstance(error, LimitError):
            return dataclasses.replace(self.create_problem("unreadable", str(error)), exceeds_limit=True)
        cause = error if isinstance(error, OSError) else error.__context__  # zipfile reports a failed read as damage.
        if isinstance(cause, OSError) and cause.errno:
            problem = describe_access_error(self.location, cause)
            if cause is error or problem.is_temporary:
                return dataclasses.replace(problem, fields=self.fields)
        is_temporary = isinstance(error, RendererError | SparsemergeError | MemoryError | PermissionError)
        return self.create_problem(
            "unreadable", f"{type(error).__name__}: {' '.join(str(error).split())}", is_temporary
        )


# Returns the Problem of a member that is not to be read. It precedes the extraction, so there is no `content`.
MemberFilter = Callable[[Source], Problem | None]
