"""Updates a corpus from the files."""

import collections
import contextlib
import dataclasses
import itertools
import json
import os
import time
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path

from sparsemerge.documents import evaluation_set
from sparsemerge.documents.access_thread import iterate_in_access_thread
from sparsemerge.documents.containers import CONTAINER_REASONS
from sparsemerge.documents.corpus_database import COMPARISONS, CorpusDatabase
from sparsemerge.documents.corpus_units import CHECKSUM_SHIFT, assign_units, get_compared_text
from sparsemerge.documents.evaluation_store import share_evaluation_set
from sparsemerge.documents.extraction import Problem
from sparsemerge.documents.fingerprints import (
    Fingerprints,
    compute_group_key,
    compute_key,
    compute_key_digest,
    join_fingerprints,
)
from sparsemerge.documents.parallel_reading import Progress
from sparsemerge.documents.readings import READER_VERSION
from sparsemerge.documents.selection import Candidate, Selection
from sparsemerge.documents.shared_names import list_related_files
from sparsemerge.documents.signatures import get_signature, list_signatures
from sparsemerge.documents.similarity import compute_sketch
from sparsemerge.documents.stopped_runs import erase_contracts
from sparsemerge.documents.text_matcher import TextMatcher
from sparsemerge.redaction.redactor import mask_substitutes

PASSAGE_LENGTH = 4000
COMMIT_INTERVAL_SECONDS, LISTING_BATCH_SIZE, DELETION_BATCH_SIZE = 5, 1000, 1000
# A file that has changed during each of this many further readings is dropped.
MAXIMUM_REPETITION_COUNT = 3
INSERT_ABSENT_FILES = "REPLACE INTO absent_files (path) SELECT path FROM files WHERE contract_count AND {}"
# Sorting once after the first scan avoids a random write per passage. The temporary files hold no text.
CREATE_KEY_INDEX = """
PRAGMA temp_store = FILE; CREATE INDEX IF NOT EXISTS samples_by_key ON samples (objective, key, contract);
PRAGMA temp_store = MEMORY;
"""


@dataclasses.dataclass(frozen=True)
class _IndexedContract:
    candidate: Candidate
    digest: int
    passages: dict[int, str]
    sketch: bytes | None


@dataclasses.dataclass
class _OpenFile:
    """The row of `files` whose results are being added."""

    id: int | None = None
    signature: str | None = None
    contract_count: int = 0
    has_records: bool = False
    is_retried: bool = False


class CorpusScan:
    """Applies `selection` to `database`. An interrupted scan resumes."""

    def __init__(self, database: CorpusDatabase, selection: Selection) -> None:
        self._database, self._selection = database, selection
        self._removed_digests, self._new_texts = list[int](), TextMatcher(())  # For the stopped runs.
        self._outdated_paths = list[bytes]()
        self._file, self._commit_time = _OpenFile(), time.monotonic()
        self._read_counts = dict[Path, int]()  # Of the unchanged files whose reading was interrupted.
        self._shared_signatures = dict[Path, str | None]()  # Of the files for which the selection has shared names.

    def read_files(self, may_be_read: Callable[[bytes], bool]) -> None:
        """Reads new and changed files, and forgets removed and excluded ones. Reports each that may not be read."""
        self._read_changed_files(may_be_read)
        for _ in range(MAXIMUM_REPETITION_COUNT):
            if not (paths := [*self._outdated_paths, *self._share_names()]):
                return
            if self._selection.paths is not None:
                self._selection.set_paths(paths)
                self._selection.record_covered_files()
            self._read_changed_files(may_be_read)
        if rows := self._database.execute("SELECT id FROM files WHERE lacks_shared_names").fetchall():
            self.drop_files(file_id for (file_id,) in rows)

    def _share_names(self) -> list[bytes]:
        """Returns the files to read again, because they share a "contract" with a file that was read by itself."""
        database, query = self._database, "SELECT path FROM files WHERE lacks_shared_names"
        rows = database.execute(query).fetchall() if self._selection.redactor.uses_context else []
        if not rows:
            return []
        paths, source_paths = list_related_files(database, {Path(os.fsdecode(path)) for (path,) in rows})
        query = "SELECT signature FROM files WHERE path = ?"
        self._shared_signatures = {path: database.execute(query, [bytes(path)]).fetchone()[0] for path in paths}
        self._selection.share_names(sorted(source_paths))
        with database:
            database.execute("UPDATE files SET lacks_shared_names = 0 WHERE lacks_shared_names")
            database.executemany("UPDATE files SET signature = NULL WHERE path = ?", [(bytes(path),) for path in paths])
        return list(map(bytes, paths))

    def _read_changed_files(self, may_be_read: Callable[[bytes], bool]) -> None:
        signatures = collections.deque[str | None]()
        with self._update_contracts():
            self._invalidate_files()
            scan = self._database.query_number("SELECT max(scan) FROM files") + 1
            items = self._list_changed_files(scan, may_be_read, signatures)
            progress = Progress(lambda path: self._read_counts.pop(path, 0), self._commit_if_due)
            for path, results in self._selection.read_candidates(items, _index_contract, progress):
                self._add_file(path, signatures.popleft(), scan, results)
                self._commit_if_due(None)
            paths = self._selection.paths
            condition = "scan != ?" if paths is None else "scan != ? AND path = ?"
            rows = [(scan,)] if paths is None else [(scan, path) for path in paths]
            self._database.executemany(INSERT_ABSENT_FILES.format(condition), rows)
            self._database.executemany(f"DELETE FROM files WHERE {condition}", rows)

    def _commit_if_due(self, read_count: int | None) -> None:
        """`read_count` is the number of parts of the open file that were added, or None between two files."""
        if time.monotonic() - self._commit_time > COMMIT_INTERVAL_SECONDS:
            if read_count is not None:
                self._update_file(read_count)
            self._database.commit()
            self._commit_time = time.monotonic()

    def drop_files(self, file_ids: Iterable[int]) -> None:
        """Reports the files as skipped."""
        query = "SELECT path, scan FROM files WHERE id = ?"
        detail = "it changed during a scan, and is read at the next start"
        with self._update_contracts():
            for path, scan in [self._database.execute(query, [file_id]).fetchone() for file_id in file_ids]:
                self._add_file(Path(os.fsdecode(path)), None, scan, [Problem(os.fsdecode(path), "skipped", detail)])

    def withhold_texts(self) -> bool:
        """Applies the texts that are new to the corpus. Returns whether it has removed a contract."""
        with self._database:
            is_changed = self._apply_excluded_texts()
        self._erase_from_stopped_runs()
        if is_changed:  # Only held-out contracts may remain.
            self._split_new_contracts()
        return is_changed

    @contextlib.contextmanager
    def _update_contracts(self) -> Iterator[None]:
        """Encloses a transaction that changes `files`, and then updates the contracts, their units and the split."""
        with self._database:
            yield
            self._remove_outdated_conversations()
            self._delete_unused_contracts()
        with self._database:
            self._apply_excluded_texts()
        self._erase_from_stopped_runs()
        self._database.executescript(CREATE_KEY_INDEX)
        with self._database:
            if self._selection.paths is None:
                assign_units(self._database)
            else:  # Grouping compares all contracts, so it waits for the next complete scan.
                self._database.execute("UPDATE contracts SET unit = group_key WHERE unit IS NULL")
                self._database.replace_setting("grouping", "")
        self._split_new_contracts()

    def _split_new_contracts(self) -> None:
        key = self._selection.key
        with share_evaluation_set(self._database, self._selection.directory, compute_key_digest(key)) as stored_rows:
            evaluation_set.split_new_contracts(self._database, key, stored_rows)

    def _erase_from_stopped_runs(self) -> None:
        selection = self._selection
        erase_contracts(selection.directory, self._database.path, self._removed_digests, self._new_texts, selection.key)
        self._removed_digests.clear()

    def _remove_outdated_conversations(self) -> None:
        """Without the file that has supplied the other fields of a conversation, its copies must be read again."""
        condition = """contract IN (
            SELECT id FROM contracts WHERE objective = 'chat' AND id NOT IN (SELECT contract FROM chat_sources))"""
        has_copy = f"id IN (SELECT file FROM copies WHERE {condition})"
        self._outdated_paths = [path for (path,) in self._database.execute(f"SELECT path FROM files WHERE {has_copy}")]
        self._database.execute(f"UPDATE files SET signature = NULL WHERE {has_copy}")
        self._database.execute(f"DELETE FROM copies WHERE {condition}")

    def _delete_unused_contracts(self) -> None:
        query = "SELECT id FROM contracts NOT INDEXED WHERE id NOT IN (SELECT contract FROM copies)"
        contract_ids = [str(contract_id) for (contract_id,) in self._database.execute(query)]
        for start in range(0, len(contract_ids), DELETION_BATCH_SIZE):
            self._delete_contracts(f"id IN ({', '.join(contract_ids[start : start + DELETION_BATCH_SIZE])})")

    def _delete_contracts(self, condition: str) -> None:
        evaluation_set.record_former_contracts(self._database, condition, self._selection.key)
        self._removed_digests += [
            row[0] for row in self._database.execute(f"SELECT digest FROM contracts WHERE {condition}")
        ]
        self._database.execute(f"DELETE FROM contracts WHERE {condition}")

    def _invalidate_files(self) -> None:
        """Makes the scan read each file whose contracts depend on a setting that has changed."""
        database, selection, query = self._database, self._selection, "UPDATE files SET signature = NULL"
        if database.replace_setting("key", key_digest := compute_key_digest(selection.key)) != key_digest:
            database.execute("DELETE FROM fingerprints")
            database.execute(query)
            evaluation_set.restore_evaluation_set(database, selection.key)
        for name, revision in (("redaction", selection.redactor.revision), ("reader", str(READER_VERSION))):
            if database.replace_setting(name, revision) != revision:
                database.execute(query)
        generations = {str(exclusion.generation): exclusion for exclusion in selection.exclusions}
        previous_generations = set(database.replace_setting("exclusions", " ".join(generations)).split())
        added_exclusions = (item for name, item in generations.items() if name not in previous_generations)
        if any(item.is_skip for item in added_exclusions):  # It may match members.
            for suffix in CONTAINER_REASONS:
                database.execute(f"{query} WHERE contract_count AND CAST(path AS TEXT) LIKE ?", [f"%{suffix}"])
        if previous_generations - generations.keys():
            database.execute(f"{query} WHERE id IN (SELECT file FROM problems WHERE kind IN ('excluded', 'skipped'))")

    def _list_changed_files(
        self, scan: int, may_be_read: Callable[[bytes], bool], signatures: collections.deque[str | None]
    ) -> Iterator[Path | Problem]:
        """Appends the signature of each item before its read. Marks the unchanged files as seen by `scan`."""
        query = "SELECT id, signature, contract_count, is_retried, read_count FROM files WHERE path = ?"
        approvals_query = "SELECT key, is_given FROM approvals WHERE file = ?"
        pairs = _add_signatures(self._selection.list_files())
        for item, signature in iterate_in_access_thread(pairs, LISTING_BATCH_SIZE):
            if isinstance(item, Path):
                row = self._database.execute(query, [path := os.fsencode(item)]).fetchone()
                file_id, old_signature, contract_count, is_retried, read_count = row or [None] * 5
                is_changed = old_signature != self._mark_named_file(item, signature)
                is_changed |= item in self._selection.incomplete_files  # A field exclusion may match its earlier rows.
                for key, is_given in self._database.execute(approvals_query, [file_id]):
                    is_changed |= (key in self._selection.approved_keys) != is_given
                if read_count and not (is_changed or is_retried) and may_be_read(path):
                    self._read_counts[item] = read_count
                is_changed |= bool(read_count)
                # A file with contracts may have been read by another command.
                if not (is_allowed := may_be_read(path)) and (is_changed or contract_count):
                    item = Problem(
                        str(item), "skipped", "it is new to the running trainer, and is read at the next start"
                    )
                elif not (is_allowed and (is_changed or is_retried)):
                    self._database.execute("UPDATE files SET scan = ? WHERE id = ?", [scan, file_id])
                    continue
            signatures.append(signature if isinstance(item, Path) else None)
            yield item

    def _mark_named_file(self, path: Path, signature: str | None) -> str | None:
        """A file is read again if --data no longer names it, because it may then need an approval."""
        return f"{signature} named" if signature and path in self._selection.named_files else signature

    def _add_file(
        self, path: Path, signature: str | None, scan: int, results: Iterable[_IndexedContract | Problem]
    ) -> None:
        execute, encoded_path = self._database.execute, os.fsencode(path)
        if path in self._read_counts:
            execute("UPDATE files SET scan = ? WHERE path = ?", [scan, encoded_path])
            query = "SELECT id, signature, contract_count, has_records FROM files WHERE path = ?"
            self._file = file = _OpenFile(*execute(query, [encoded_path]).fetchone())
        else:
            execute("DELETE FROM files WHERE path = ?", [encoded_path])
            query = "INSERT INTO files (path, contract_count, scan) VALUES (?, 0, ?)"
            self._file = file = _OpenFile(
                execute(query, [encoded_path, scan]).lastrowid, self._mark_named_file(path, signature)
            )
        file_id, linked_paths = file.id, set[bytes]()
        for result in results:
            if isinstance(result, Problem):
                self._add_problem(file_id, result)
                file.is_retried |= result.is_retried(path)
                continue
            candidate, approved_keys = result.candidate, self._selection.approved_keys
            for key, _, _ in candidate.contract.approvals:
                execute("INSERT OR IGNORE INTO approvals VALUES (?, ?, ?)", [file_id, key, key in approved_keys])
            linked_paths.update(map(os.fsencode, candidate.contract.linked_paths))
            if problem := candidate.problem:
                self._add_problem(file_id, problem)
            else:
                file.contract_count += 1
                file.has_records |= candidate.contract.is_record
                contract_id = self._add_contract(result, file_id)
                execute("REPLACE INTO copies VALUES (?, ?)", [file_id, contract_id])
                if candidate.checksum is not None:
                    execute("INSERT OR IGNORE INTO checksums VALUES (?, ?)", [contract_id, int(candidate.checksum[0])])
            if candidate.is_file_quarantined:
                break
        if file.contract_count:
            rows = [(encoded_path, signature), *((linked, get_signature(linked)) for linked in sorted(linked_paths))]
            self._database.executemany("INSERT INTO dependencies VALUES (?, ?, ?)", [(file_id, *row) for row in rows])
        is_shared = self._shared_signatures.get(path) == file.signature
        if self._selection.redactor.uses_context and file.has_records and not is_shared:
            execute("UPDATE files SET lacks_shared_names = 1 WHERE id = ?", [file_id])
        if linked_paths:  # Without a signature, each scan reads the file again.
            file.signature = None
        self._update_file(None)

    def _update_file(self, read_count: int | None) -> None:
        file = self._file
        query = """UPDATE files SET contract_count = ?, signature = ?, has_records = ?, is_retried = ?, read_count = ?
            WHERE id = ?"""
        row = [file.contract_count, file.signature, file.has_records, file.is_retried, read_count, file.id]
        self._database.execute(query, row)

    def _add_problem(self, file_id: int | None, problem: Problem, group_key: int | None = None) -> None:
        row = [file_id, problem.kind, str(problem), group_key]
        self._database.execute("INSERT INTO problems VALUES (?, ?, ?, ?)", row)

    def _add_contract(self, indexed: _IndexedContract, file_id: int | None) -> int | None:
        execute, contract = self._database.execute, indexed.candidate.contract
        contract_id: int | None = self._database.query_number(
            "SELECT max(id) FROM contracts WHERE digest = ?", indexed.digest
        )
        is_new, is_source = not contract_id, contract.objective == "chat"
        if is_source and contract_id:
            is_source = not self._database.query_number(
                "SELECT count(*) FROM chat_sources WHERE contract = ?", contract_id
            )
            if is_source and self._database.list_passage_records(contract_id)[0][1] != contract.training_record:
                self._delete_contracts(f"id = {contract_id}")
                is_new = True
        if is_new:
            group_key = compute_group_key(contract.group) if contract.group else indexed.digest
            query = """INSERT INTO contracts (id, digest, objective, length, group_key, substitutes)
                VALUES (?, ?, ?, ?, ?, ?)"""
            substitutes = "\n".join(contract.substitutes) if contract.group else None
            row = [contract_id or None, indexed.digest, contract.objective, len(contract.text), group_key, substitutes]
            contract_id = execute(query, row).lastrowid
            for key, text in indexed.passages.items():
                self._database.add_passage(contract_id, contract.objective, key, text)
            if indexed.sketch:
                values = [contract_id, indexed.digest >> CHECKSUM_SHIFT, indexed.sketch]
                execute("INSERT INTO sketches VALUES (?, ?, ?)", values)
        if is_source:
            has_fields = len(contract.text) != len(contract.identifying_text)
            field_digest = compute_key(contract.text, "fields") if has_fields else 0
            execute("INSERT INTO chat_sources VALUES (?, ?, ?)", [contract_id, file_id, field_digest])
        if is_source or contract.objective != "chat":
            execute("REPLACE INTO fingerprints VALUES (?, ?)", [contract_id, indexed.candidate.fingerprints.tobytes()])
        return contract_id

    def _apply_excluded_texts(self) -> bool:
        """Compares the new contracts with the known texts, and all contracts with the new ones.

        Returns whether it has removed a contract.
        """
        database = self._database
        self._selection.restore_comparisons(stored := dict(database.execute(f"SELECT name, value FROM {COMPARISONS}")))
        matcher = self._selection.create_matcher()
        is_applied = database.replace_setting("excluded_texts", matcher.revision) == matcher.revision
        is_changed = self._withhold_contracts(matcher, "is_held_out IS NULL" if is_applied else "TRUE")
        is_experiment = database.path.parent != self._selection.directory
        self._new_texts = self._selection.compare_new_texts(self._iterate_contracts(), is_experiment)
        is_changed |= self._withhold_contracts(self._new_texts, "TRUE")
        database.replace_setting("excluded_texts", self._selection.create_matcher().revision)
        if stored != self._selection.own_comparisons:
            database.execute(f"DELETE FROM {COMPARISONS}")
            database.executemany("INSERT INTO settings VALUES (?, ?)", self._selection.own_comparisons.items())
        return is_changed

    def _iterate_contracts(self) -> Iterator[tuple[Fingerprints, bool]]:
        """Yields the argument of Selection.compare_new_texts."""
        database = self._database
        for is_text in (True, False):
            rows = database.iterate_fingerprints("group_key = digest AND (objective = 'text') = ?", is_text)
            yield from ((fingerprints, is_text) for _, fingerprints in rows)
        query = "SELECT EXISTS (SELECT 1 FROM contracts WHERE objective = 'text' AND group_key = ?)"
        yield from ((item, bool(database.query_number(query, key))) for key, item in database.iterate_groups())

    def _find_overlaps(self, matcher: TextMatcher, condition: str) -> Iterator[tuple[int, str, int | None]]:
        """Yields the id of each row of `contracts` to withhold, the reason, and the key of a group withheld as a whole.

        A single record that overlaps does not withhold its group, because unrelated contracts share headings.
        """
        database = self._database
        query = "SELECT id FROM contracts WHERE objective IN ('text', 'completion', 'chat') AND group_key = ?"
        for group_key, fingerprints in database.iterate_groups(condition):
            detail = matcher.describe_overlap(fingerprints)
            if not detail and database.query_number("SELECT count(*) FROM problems WHERE group_key = ?", group_key):
                detail = 'its "contract" is withheld in another file'
            for (contract_id,) in database.execute(query, [group_key]).fetchall() if detail else ():
                yield contract_id, detail or "", group_key
        for contract_id, fingerprints in matcher.index.select_hits(database.iterate_fingerprints(condition)):
            if detail := matcher.describe_overlap(fingerprints):
                yield contract_id, detail, None
        query = "SELECT contract, checksum FROM checksums WHERE checksum IN (SELECT value FROM json_each(?))"
        checksums = matcher.list_checksums()
        for contract_id, checksum in database.execute(query, [json.dumps(checksums)]).fetchall() if checksums else ():
            yield contract_id, matcher.describe_overlap(join_fingerprints(checksum, [])) or "", None

    def _withhold_contracts(self, matcher: TextMatcher, condition: str) -> bool:
        """Replaces each copy of an overlapping contract that meets the SQL `condition` by a problem of its file."""
        database, file_ids = self._database, set[tuple[int]]()
        query = "SELECT file, path, contract_count FROM copies JOIN files ON id = file WHERE contract = ?"
        for contract_id, detail, group_key in self._find_overlaps(matcher, condition) if matcher.groups else ():
            for file_id, path, contract_count in database.execute(query, [contract_id]).fetchall():
                scope = f"only one of its {contract_count} contracts, because " * (contract_count > 1)
                self._add_problem(file_id, Problem(os.fsdecode(path), "excluded", scope + detail), group_key)
                file_ids.add((file_id,))
            database.execute("DELETE FROM copies WHERE contract = ?", [contract_id])
        count = "(SELECT count(*) FROM copies WHERE file = ?1)"
        database.executemany(f"UPDATE files SET contract_count = {count} WHERE id = ?1", file_ids)
        database.executemany(f"DELETE FROM dependencies WHERE file = ?1 AND NOT {count}", file_ids)
        if file_ids:
            self._delete_unused_contracts()
        return bool(file_ids)


def _index_contract(candidate: Candidate) -> _IndexedContract:
    contract = candidate.contract
    content = contract.identifying_text
    if contract.objective == "text":
        texts = (content[start : start + PASSAGE_LENGTH] for start in range(0, len(content), PASSAGE_LENGTH))
        passages = {compute_key(text, "text"): text for text in texts}
    else:
        passages = {compute_key(content, contract.objective): contract.text}
    digest = compute_key(content, contract.objective + (ascii(contract.group) if contract.group else ""))
    compared_text = mask_substitutes(get_compared_text(contract.training_record), contract.substitutes)
    sketch = None if contract.group else compute_sketch(compared_text)
    return _IndexedContract(candidate, digest, passages, sketch)


def _add_signatures(items: Iterator[Path | Problem]) -> Iterator[tuple[Path | Problem, str | None]]:
    while batch := list(itertools.islice(items, LISTING_BATCH_SIZE)):
        signatures = iter(list_signatures([bytes(item) for item in batch if isinstance(item, Path)]))
        yield from ((item, next(signatures) if isinstance(item, Path) else None) for item in batch)
