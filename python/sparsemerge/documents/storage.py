"""Accesses local files, and the objects of S3 as if they were files below /s3:, so that one walk handles both.

The status of an object comes from the last listing of its root, because a request for each would be far slower.
"""

import collections
import contextlib
import datetime
import errno
import functools
import hashlib
import io
import logging
import os
import re
import stat
import threading
import time
from collections.abc import Callable, Iterable, Iterator, Sequence
from pathlib import Path
from typing import IO, Any, NamedTuple, TypeVar

from sparsemerge.documents.access_thread import map_accesses, record_access
from sparsemerge.errors import SparsemergeError

logger = logging.getLogger(__name__)

URL_PREFIX, PATH_PREFIX = "s3://", "/s3:/"
# It exceeds the time after which an access counts as blocked.
RETRY_INTERVAL_SECONDS = 6
BLOCK_BYTES = 8 << 20
# A prefix has no change time. This one always counts as recent.
FUTURE_NANOSECONDS = 2**63 - 1

AnyPath = str | bytes | Path
Result = TypeVar("Result")


class _Listing(NamedTuple):
    """`objects` maps a path to its size and a hash of its version. `children` has whether each name is a directory."""

    objects: dict[str, tuple[int, int]]
    children: dict[str, set[tuple[bool, str]]]
    invalid_paths: list[str]

    def add_object(self, path: str, item: dict[str, Any]) -> None:
        """`item` is an element of the response to ListObjectsV2."""
        self.objects[path], is_parent = (
            (item["Size"], _compute_hash(f"{item.get('ETag')} {item.get('LastModified')}")),
            False,
        )
        while path.startswith(PATH_PREFIX):
            path, _, name = path.rpartition("/")
            if (is_parent, name) in self.children[path]:
                return
            self.children[path].add((is_parent, name))
            is_parent = True

    def remove_object(self, path: str) -> None:
        """Keeps its parents."""
        if self.objects.pop(path, None):
            directory, _, name = path.rpartition("/")
            self.children[directory].discard((False, name))


_listings: dict[str, _Listing] = {}  # By root.
_listing_mutex = threading.Lock()  # No listing replaces a later one.


def parse_location(text: str) -> Path:
    """Returns the path for a local path or an s3:// URL."""
    return Path(re.sub(f"^{URL_PREFIX}", PATH_PREFIX, text))


def format_location(path: str | Path) -> str:
    """Is the inverse of parse_location."""
    return re.sub(f"^{PATH_PREFIX}", URL_PREFIX, str(path))


def is_remote(path: AnyPath) -> bool:
    """Reports whether `path` stands for an s3:// URL."""
    return f"{os.fsdecode(path)}/".startswith(PATH_PREFIX)


def update_listings(roots: Iterable[Path], is_forced: bool = True) -> None:
    """Lists the remote ones of `roots`. A root that was listed before is awaited, as a mount that hangs would be."""
    for root in map(str, filter(is_remote, roots)):
        record_access(None)
        with _listing_mutex:
            if root in _listings and is_forced:
                _listings[root] = _repeat_request(functools.partial(_list_objects, root), root)
            elif root not in _listings:
                try:
                    _listings[root] = _list_objects(root)
                except Exception as error:  # botocore's errors are no OSError.
                    raise SparsemergeError(f"cannot list {format_location(root)}: {error}") from error
        record_access(None)


def retain_listings(roots: Iterable[Path]) -> None:
    """Forgets the listings of all other roots. Nothing updates them, so they would hide the deletion of an object."""
    with _listing_mutex:
        for root in _listings.keys() - {"", *map(str, roots)}:
            del _listings[root]


def update_objects(paths: Sequence[str]) -> None:
    """Updates the status of the remote ones of `paths`, with one request for each. It waits through an outage."""
    if not (paths := list(filter(is_remote, paths))):
        return
    _create_file_system(os.getpid())
    with _listing_mutex:
        items = map_accesses(lambda path: _repeat_request(functools.partial(_find_object, path), path), paths)
        _listings.pop("", None)  # It has the objects of a process that lists no root.
        for path, item in zip(paths, items, strict=True):
            for root in [root for root in _listings if root and f"{path}/".startswith(f"{root}/")] or [""]:
                listing = _listings.setdefault(root, _Listing({}, collections.defaultdict(set), []))
                listing.add_object(path, item) if item else listing.remove_object(path)


def _repeat_request(send_request: Callable[[], Result], path: str) -> Result:
    has_failed = False
    record_access(format_location(path))
    while True:
        try:
            return send_request()
        except Exception as error:  # botocore's errors are no OSError.
            if not has_failed:
                logger.warning("cannot list %s: %s", format_location(path), error)
            has_failed = True
            time.sleep(RETRY_INTERVAL_SECONDS)


def get_status(path: AnyPath) -> os.stat_result:
    """Is os.lstat."""
    if not is_remote(path):
        return os.lstat(path)
    name, listings = os.fsdecode(path), list(_listings.values())
    if item := next((listing.objects[name] for listing in listings if name in listing.objects), None):
        mode, (size, version) = stat.S_IFREG, item
    elif any(name in listing.children for listing in listings):
        mode, size, version = stat.S_IFDIR, 0, FUTURE_NANOSECONDS
    else:
        raise FileNotFoundError(errno.ENOENT, os.strerror(errno.ENOENT), format_location(name))
    times = {"st_mtime_ns": version, "st_ctime_ns": version}
    return os.stat_result((mode, _compute_hash(name), 0, 1, 0, 0, size, 0, 0, 0), times)


def get_target_status(path: AnyPath) -> os.stat_result:
    """Is os.stat."""
    return get_status(path) if is_remote(path) else os.stat(path)  # noqa: PTH116


def is_present(path: AnyPath) -> bool:
    """Is os.path.exists."""
    return bool(_get_mode(path))


def is_directory(path: AnyPath) -> bool:
    """Is os.path.isdir."""
    return stat.S_ISDIR(_get_mode(path))


def list_directory(path: str) -> Iterator[tuple[bool, str, bool]]:
    """Yields for each entry whether it leads to a directory, its name, and whether it is a link."""
    if is_remote(path):
        children = set[tuple[bool, str]]().union(*(listing.children.get(path, ()) for listing in _listings.values()))
        yield from ((*child, False) for child in children)
        return
    with os.scandir(path) as items:
        for item in items:
            record_access(item.path)
            yield is_directory(item.path) if item.is_symlink() else item.is_dir(), item.name, item.is_symlink()


def list_invalid_paths(root: Path) -> list[str]:
    """Returns the objects below `root` whose keys have //, . or .., which no path can stand for."""
    return listing.invalid_paths if (listing := _listings.get(str(root))) else []


def open_file(path: Path) -> IO[bytes]:
    """Returns a seekable file. For an object, it fails if that is replaced while it is read."""
    if not is_remote(path):
        return path.open("rb")
    file_system, location = _create_file_system(os.getpid()), format_location(path)
    # One request reads one version, so no other must ask for that version first. The object may have grown.
    with _translate_errors():
        if 0 < get_status(path).st_size < BLOCK_BYTES:
            content = file_system.cat_file(location, start=0, end=BLOCK_BYTES)
            if len(content) < BLOCK_BYTES:
                return io.BytesIO(content)
        return io.BufferedReader(_RemoteFile(file_system.open(location, "rb", block_size=BLOCK_BYTES)))


class _RemoteFile(io.RawIOBase):
    """Passes the reads of a file of s3fs through _translate_errors."""

    def __init__(self, file: Any) -> None:
        self._file = file

    def readable(self) -> bool:
        return True

    def seekable(self) -> bool:
        return True

    def seek(self, offset: int, whence: int = os.SEEK_SET) -> int:
        return int(self._file.seek(offset, whence))

    def readinto(self, buffer: Any) -> int:
        with _translate_errors():
            return int(self._file.readinto(buffer))

    def close(self) -> None:
        self._file.close()
        super().close()


@contextlib.contextmanager
def _translate_errors() -> Iterator[None]:
    """Raises EIO for any failed request but that for a missing key, because its cause is outside the object."""
    try:
        yield
    except FileNotFoundError:
        raise
    except Exception as error:  # A timeout has no errno, and s3fs has EINVAL for many refusals.
        raise OSError(errno.EIO, str(error) or type(error).__name__) from error


def _get_mode(path: AnyPath) -> int:
    try:
        return get_target_status(path).st_mode
    except OSError:
        return 0


@functools.cache
def _create_file_system(process_id: int) -> Any:
    """It has the credentials and the endpoint that AWS's own tools would use.

    A forked reader needs its own. It must also keep its parent's, whose finalizer would close shared connections.
    """
    try:
        import s3fs
        from aiobotocore.session import AioSession
        from botocore.utils import parse_timestamp
    except ModuleNotFoundError:
        raise SparsemergeError('s3:// needs s3fs; run `pip install "sparsemerge[s3]"`') from None

    def parse_time(text: Any) -> Any:
        """botocore's parser would take half of a listing's time. Headers have another format."""
        try:
            return datetime.datetime.fromisoformat(text)
        except (TypeError, ValueError):
            return parse_timestamp(text)

    (session := AioSession()).get_component("response_parser_factory").set_parser_defaults(timestamp_parser=parse_time)
    return s3fs.S3FileSystem(session=session, use_listings_cache=False, skip_instance_cache=True)


def _iterate_objects(prefix: str, **parameters: object) -> Iterator[tuple[str, dict[str, Any]]]:
    """Yields the path and the description of each object. S3FileSystem.find takes quadratic time for many prefixes."""
    file_system, (bucket, _, key) = _create_file_system(os.getpid()), prefix.removeprefix(PATH_PREFIX).partition("/")
    while True:
        page = file_system.call_s3("list_objects_v2", Bucket=bucket, Prefix=key, **parameters, **file_system.req_kw)
        record_access(format_location(prefix.rstrip("/")))  # A server that does not answer is a blocked access.
        yield from ((f"{PATH_PREFIX}{bucket}/{item['Key']}", item) for item in page.get("Contents", []))
        if not page.get("IsTruncated"):
            return
        parameters["ContinuationToken"] = page["NextContinuationToken"]


def _find_object(path: str) -> dict[str, Any] | None:
    """Unlike HeadObject, a listing needs no other permission, and has the time of the other listings."""
    first_path, item = next(_iterate_objects(path, MaxKeys=1), ("", None))
    return item if first_path == path else None


def _list_objects(root: str) -> _Listing:
    listing = _Listing({}, collections.defaultdict(set), [])
    for path, item in _iterate_objects(f"{root}/"):
        if path.endswith("/"):  # The console creates an object for each directory.
            continue
        if {"", ".", ".."}.isdisjoint(path.removeprefix(PATH_PREFIX).split("/")):
            listing.add_object(path, item)
        else:
            listing.invalid_paths.append(path)
    if not listing.objects and (named_item := _find_object(root)):
        listing.add_object(root, named_item)
    return listing


def _compute_hash(text: str) -> int:
    return int.from_bytes(hashlib.blake2b(text.encode(), digest_size=7).digest())
