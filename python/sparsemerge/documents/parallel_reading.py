"""Reads files on all cores, in order."""

import collections
import contextlib
import dataclasses
import functools
import itertools
import logging
import mmap
import multiprocessing
import multiprocessing.connection
import pickle
import socket
import struct
import time
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path
from typing import Any, NamedTuple, TypeVar

from tqdm import tqdm

from sparsemerge.documents import storage
from sparsemerge.documents.access_thread import iterate_in_access_thread
from sparsemerge.documents.containers import check_member
from sparsemerge.documents.contracts import Contract, has_records, list_members, read_file
from sparsemerge.documents.extraction import Problem
from sparsemerge.documents.sources import MemberFilter, Source
from sparsemerge.process_pool import count_cores, initialize_process
from sparsemerge.redaction.record_contexts import attach_contexts

logger = logging.getLogger(__name__)

# These limit the results that wait for an earlier file.
FILES_PER_PROCESS, MAXIMUM_BUFFERED_BYTES = 128, 256 << 20
# A request has several files, because it costs as much as a short one. The reader returns the rest after this time.
MAXIMUM_REQUEST_FILE_COUNT, REQUEST_SECONDS = 64, 0.05
FILE_TIMEOUT_SECONDS, REPLY_TIMEOUT_SECONDS, POLL_INTERVAL_SECONDS = 600, 60, 1
MINIMUM_POLL_INTERVAL_SECONDS = 0.001
# Each member of a larger archive is a job of its own.
MAXIMUM_JOB_ARCHIVE_BYTES = 1 << 20
RECORD_BATCH_SIZE = 16
# The records of a table go to the readers once their conversion has taken this long, and this share of the time.
MINIMUM_CONVERSION_SECONDS, MINIMUM_CONVERSION_SHARE = 0.25, 0.25
MAXIMUM_JOB_RECORD_COUNT, MAXIMUM_JOB_TEXT_LENGTH = 256, 256 << 10

Result = TypeVar("Result")
Files = Iterator[tuple[Path, Iterable[Result | Problem]]]


class Progress(NamedTuple):
    """Lets the reading of a table or a large archive resume. Its parts are the records or the members.

    Attributes:
        get_start: Returns the number of parts of a file to omit. It precedes the first result.
        record_count: Takes the number of parts of the current file whose results have all been consumed.
    """

    get_start: Callable[[Path], int] = lambda _: 0
    record_count: Callable[[int], None] = lambda _: None


NO_PROGRESS = Progress()


@dataclasses.dataclass(frozen=True)
class _RecordBatch(Source):
    """Records of the table at `path` that only remain to be converted."""

    records: tuple[Contract | Problem, ...] = ()


@dataclasses.dataclass
class _Job:
    """`result` is the pickled list of the file's results."""

    source: Source
    result: bytes | None = None
    has_crashed: bool = False

    def set_failure(self, detail: str) -> None:
        self.result = pickle.dumps([self.source.create_problem("unreadable", detail, is_temporary=True)])


class _Reader:
    """A forked process that reads one file at a time. It has its own pipes, so its death blocks no other process."""

    def __init__(self, read: Callable[[Source], Iterable[Any]]) -> None:
        self.elapsed_seconds = 0.0  # Of the current request.
        self._job_index = mmap.mmap(-1, 1)  # The process shares it, so that a crash is attributed to its file.
        requests, self.requests = multiprocessing.Pipe(duplex=False)
        own_socket, other_socket = socket.socketpair()
        own_socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVTIMEO, struct.pack("ll", REPLY_TIMEOUT_SECONDS, 0))
        self.results, results = (
            multiprocessing.connection.Connection(item.detach()) for item in (own_socket, other_socket)
        )

        def read_sources(sources: list[Source]) -> Iterator[bytes]:
            end_time = time.monotonic() + REQUEST_SECONDS
            for index, source in enumerate(sources):
                self._job_index[0] = index
                yield pickle.dumps(list(read(source)))
                if time.monotonic() > end_time:
                    return

        def serve_requests() -> None:
            initialize_process()
            while True:
                results.send(list(read_sources(requests.recv())))

        with requests, results:
            self._process = multiprocessing.get_context("fork").Process(target=serve_requests, daemon=True)
            self._process.start()

    def send_request(self, sources: list[Source]) -> None:
        self.elapsed_seconds = self._job_index[0] = 0
        with contextlib.suppress(BrokenPipeError):  # receive_results detects the exit.
            self.requests.send(sources)

    def receive_results(self) -> list[bytes]:
        """Raises EOFError or OSError if the reader has exited, or is suspended in the middle of its reply."""
        results: list[bytes] = self.results.recv()
        return results

    def get_job_index(self) -> int:
        """Returns the index of the last source of the request that the process has begun to read."""
        return self._job_index[0]

    def kill_process(self) -> None:
        self._process.kill()
        self._process.join(POLL_INTERVAL_SECONDS)  # A process in a blocked file system call exits later.
        self.requests.close()
        self.results.close()


class _ReaderPool:
    """Forks readers on demand, and replaces those that crash or exceed FILE_TIMEOUT_SECONDS.

    Attributes:
        returned_jobs: Those of earlier requests that were not read, and must be started again.
        request_size: The number of files that the next request should have.
    """

    def __init__(self, read: Callable[[Source], Iterable[Any]]) -> None:
        self._read = read
        self._idle_readers: list[_Reader] = []
        self.running_jobs: dict[_Reader, list[_Job]] = {}
        self.returned_jobs, self.request_size = collections.deque[_Job](), 1

    def start_jobs(self, jobs: list[_Job]) -> None:
        while jobs[0].has_crashed and self._idle_readers:  # These may have been killed too, and they hold memory.
            self._idle_readers.pop().kill_process()
        reader = self._idle_readers.pop() if self._idle_readers else _Reader(self._read)
        self.running_jobs[reader] = jobs
        reader.send_request([job.source for job in jobs])

    def collect_results(self, timeout_seconds: float) -> int:
        """Updates the jobs that end within `timeout_seconds`, and returns the size of their results in bytes."""
        start_time, byte_count = time.monotonic(), 0
        ready = multiprocessing.connection.wait([reader.results for reader in self.running_jobs], timeout_seconds)
        # The time during which the whole scan is suspended does not count.
        elapsed_seconds = min(time.monotonic() - start_time, timeout_seconds)
        for reader, jobs in list(self.running_jobs.items()):
            reader.elapsed_seconds += elapsed_seconds
            if reader.results in ready:
                self._receive_results(reader, jobs)
            elif reader.elapsed_seconds > FILE_TIMEOUT_SECONDS:
                reader.kill_process()
                jobs[reader.get_job_index()].set_failure(
                    f"reading it took more than {FILE_TIMEOUT_SECONDS} s; split it"
                )
            else:
                continue
            del self.running_jobs[reader]
            self.returned_jobs += (job for job in jobs if job.result is None and not job.has_crashed)
            byte_count += sum(len(job.result or b"") for job in jobs)
        return byte_count

    def _receive_results(self, reader: _Reader, jobs: list[_Job]) -> None:
        try:
            results = reader.receive_results()
        except (EOFError, OSError):
            reader.kill_process()
            if (job := jobs[reader.get_job_index()]).has_crashed:
                job.set_failure("its parser crashed or ran out of memory")
            job.has_crashed = True
            return
        for job, result in zip(jobs, results, strict=False):
            job.source, job.result = Source(job.source.path), result  # It frees the content.
        self._idle_readers.append(reader)
        size = self.request_size + 1 if len(results) == len(jobs) else len(results)
        self.request_size = min(size, MAXIMUM_REQUEST_FILE_COUNT)

    def close(self) -> None:
        for reader in [*self.running_jobs, *self._idle_readers]:
            reader.kill_process()


def read_files(
    items: Iterable[Path | Source | Problem],
    convert: Callable[[Contract], Result],
    filter_member: MemberFilter = check_member,
    needs_contexts: bool = False,
    progress: Progress = NO_PROGRESS,
    is_for_exclusions: bool = False,
) -> Files[Result]:
    """Yields each path with its problems and converted contracts. A crash or timeout of its parser is a Problem.

    With `needs_contexts`, the records pass through attach_contexts. Source describes `is_for_exclusions`.
    """
    process_count, iterator, buffered_bytes, poll_time = count_cores(), iter(items), 0, 0.0
    pending = collections.deque[_Job | Path | Problem]()
    create_source = functools.partial(Source, is_for_exclusions=is_for_exclusions)

    def read_contracts(source: Source, is_streamed: bool) -> Iterator[Contract | Problem]:
        def read_results() -> Iterator[Contract | Problem]:
            results = read_file(source, filter_member)
            return iterate_in_access_thread(results, RECORD_BATCH_SIZE, source.location) if is_streamed else results

        return attach_contexts(read_results) if needs_contexts else read_results()

    def read_source(source: Source) -> Iterator[Result | Problem]:
        results = source.records if isinstance(source, _RecordBatch) else read_contracts(source, is_streamed=False)
        return (item if isinstance(item, Problem) else convert(item) for item in results)

    def read_table(path: Path) -> Iterator[Result | Problem]:
        """Each reader would analyze the context of a batch again, so records with contexts stay in this process."""
        records, count = read_contracts(create_source(path), is_streamed=True), progress.get_start(path)
        yield from _omit_parts(records, count, path)
        start_time, conversion_seconds = time.monotonic(), 0.0
        for record in records:
            record_time = time.monotonic()
            result = record if isinstance(record, Problem) else convert(record)
            conversion_seconds += time.monotonic() - record_time
            yield result
            progress.record_count(count := count + 1)
            limit_seconds = max(MINIMUM_CONVERSION_SECONDS, MINIMUM_CONVERSION_SHARE * (record_time - start_time))
            if conversion_seconds > limit_seconds and process_count > 1 and not needs_contexts:
                break
        for _, batch in read_files(_iterate_batches(path, records), convert):
            yield from (results := list(batch))
            progress.record_count(count := count + len(results))

    def read_archive(path: Path) -> Iterator[Result | Problem]:
        sources, count = (
            iterate_in_access_thread(list_members(create_source(path), filter_member), 1, str(path)),
            progress.get_start(path),
        )
        yield from _omit_parts(sources, count, path)
        for _, results in read_files(sources, convert, filter_member, needs_contexts):
            yield from results
            progress.record_count(count := count + 1)

    def take_jobs(pool: _ReaderPool, may_add: bool) -> list[_Job]:
        """Returns those of one request. A source that is in memory ends it."""
        jobs = [pool.returned_jobs.popleft() for _ in range(min(pool.request_size, len(pool.returned_jobs)))]
        free_count = min(pool.request_size - len(jobs), FILES_PER_PROCESS * process_count - len(pending))
        for item in itertools.islice(iterator, free_count * may_add):
            if isinstance(item, Problem) or (isinstance(item, Path) and _is_streamed(item)):
                pending.append(item)
                continue
            pending.append(job := _Job(create_source(item) if isinstance(item, Path) else item))
            jobs.append(job)
            if isinstance(item, Source):
                break
        return jobs

    with contextlib.closing(_ReaderPool(read_source)) as pool:
        while True:
            first = pending[0] if pending else None
            is_waiting = isinstance(first, _Job) and first.result is None
            if isinstance(first, _Job) and is_waiting and first.has_crashed:
                if not pool.running_jobs:  # Another file may have exhausted the memory.
                    logger.warning("a parser crashed; reading %r again, alone", first.source.location)
                    pool.start_jobs([first])
            else:
                for _ in range(process_count - len(pool.running_jobs)):
                    if jobs := take_jobs(pool, buffered_bytes < MAXIMUM_BUFFERED_BYTES):
                        pool.start_jobs(jobs)
            if not pending:
                return
            if is_waiting or time.monotonic() > poll_time:
                buffered_bytes += pool.collect_results(POLL_INTERVAL_SECONDS if is_waiting else 0)
                poll_time = time.monotonic() + MINIMUM_POLL_INTERVAL_SECONDS
            match pending[0]:
                case Problem() as problem:
                    yield Path(problem.location), [problem]
                case Path() as path if has_records(path):
                    yield path, tqdm(read_table(path), unit=" records", disable=None, leave=False, delay=1)
                case Path() as path:
                    yield path, read_archive(path)
                case _Job(source, bytes(result)):
                    buffered_bytes -= len(result)
                    yield source.path, pickle.loads(result)
                case _:
                    continue
            pending.popleft()


def _omit_parts(parts: Iterator[object], count: int, path: Path) -> Iterator[Problem]:
    """Consumes `count` of `parts`. Yields only the failures that make the next scan read the file again."""
    return (part for part in itertools.islice(parts, count) if isinstance(part, Problem) and part.is_retried(path))


def _iterate_batches(path: Path, records: Iterator[Contract | Problem]) -> Iterator[_RecordBatch]:
    batch, text_length = [], 0
    for record in records:
        batch.append(record)
        text_length += len(record.text) if isinstance(record, Contract) else 0
        if len(batch) == MAXIMUM_JOB_RECORD_COUNT or text_length > MAXIMUM_JOB_TEXT_LENGTH:
            yield _RecordBatch(path, records=tuple(batch))
            batch, text_length = [], 0
    yield from [_RecordBatch(path, records=tuple(batch))] if batch else []


def _is_streamed(path: Path) -> bool:
    """Reports whether the results of the file may exceed the memory, or its time FILE_TIMEOUT_SECONDS."""
    with contextlib.suppress(OSError):
        if path.suffix.lower() == ".zip":
            return storage.get_target_status(path).st_size > MAXIMUM_JOB_ARCHIVE_BYTES
    return has_records(path)
