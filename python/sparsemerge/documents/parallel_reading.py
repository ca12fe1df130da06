"""Reads files on all cores, in order, and reports the progress."""

import collections
import itertools
import logging
import time
from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import Future
from concurrent.futures.process import BrokenProcessPool
from pathlib import Path
from typing import TypeVar

from tqdm import tqdm

from sparsemerge.documents.contracts import Contract, is_json_lines, read_file
from sparsemerge.documents.extraction import Problem
from sparsemerge.documents.listing import list_files
from sparsemerge.process_pool import count_cores, create_process_pool

logger = logging.getLogger(__name__)

FILES_PER_JOB = 8
JOBS_PER_PROCESS = 4
PROGRESS_INTERVAL_SECONDS = 10

Result = TypeVar("Result")
Batch = list[Path | Problem]
Documents = dict[Path | Problem, list[Result | Problem]]
Files = Iterator[tuple[Path, Iterable[Result | Problem]]]


def read_files(items: Iterable[Path | Problem], convert: Callable[[Contract], Result]) -> Files[Result]:
    """Yields each path with its problems and converted contracts. A file that crashes its parser is a Problem."""
    process_count, iterator = count_cores(), iter(items)
    batches = iter(lambda: list(itertools.islice(iterator, FILES_PER_JOB)), [])
    while True:
        pending, futures = collections.deque[Batch](), collections.deque[Future]()
        executor = create_process_pool(process_count)
        try:
            while True:
                for batch in itertools.islice(batches, JOBS_PER_PROCESS * process_count - len(pending)):
                    pending.append(batch)
                    futures.append(executor.submit(_read_documents, batch, convert))
                if not pending:
                    return
                documents = futures.popleft().result()
                yield from _complete_batch(pending.popleft(), documents, convert)
        except BrokenProcessPool:
            logger.warning("a parser crashed; reading the current files one at a time")
        finally:
            executor.shutdown(cancel_futures=True)
        for item in itertools.chain.from_iterable(pending):
            try:
                with create_process_pool(1) as executor:
                    documents = executor.submit(_read_documents, [item], convert).result()
            except BrokenProcessPool:
                documents = {item: [Problem(str(item), "unreadable", "its parser crashed or ran out of memory")]}
            yield from _complete_batch([item], documents, convert)


def list_files_with_progress(root: Path, exclusions: Sequence[str], own_directory: Path) -> Iterator[Path | Problem]:
    """Yields the items of list_files, with a progress bar on a terminal and periodic log lines elsewhere."""
    items = list_files(root, exclusions, own_directory)
    with tqdm(items, "reading contracts", unit=" files", disable=None, leave=False) as bar:
        if not bar.disable:
            bar.reset(sum(1 for _ in list_files(root, exclusions, own_directory)))
        log_time = time.monotonic()
        for count, item in enumerate(bar):
            if bar.disable and time.monotonic() - log_time > PROGRESS_INTERVAL_SECONDS:
                log_time = time.monotonic()
                logger.info("reading contracts: %d files so far", count)
            yield item


def _convert_file(path: Path, convert: Callable[[Contract], Result]) -> Iterator[Result | Problem]:
    return (item if isinstance(item, Problem) else convert(item) for item in read_file(path))


def _read_documents(batch: Batch, convert: Callable[[Contract], Result]) -> Documents[Result]:
    paths = (item for item in batch if isinstance(item, Path) and not is_json_lines(item))
    return {path: list(_convert_file(path, convert)) for path in paths}


def _complete_batch(batch: Batch, documents: Documents[Result], convert: Callable[[Contract], Result]) -> Files[Result]:
    for item in batch:
        if isinstance(item, Problem):
            yield Path(item.location), [item]
        elif item in documents:
            yield item, documents[item]
        else:  # A JSON Lines file may exceed the memory, so this process streams it.
            yield item, tqdm(_convert_file(item, convert), unit=" records", disable=None, leave=False, delay=1)
