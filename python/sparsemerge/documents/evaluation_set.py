"""Chooses a member's evaluation set once, and keeps the passages that overlap it out of training.

`evaluation_contracts` keeps its fingerprints, also while a contract is absent. `former_contracts` keeps a sample of
those of each removed contract that was trained on, so that no later draft of it is chosen. Neither has any text.
"""

import itertools
import json
import math
from collections.abc import Iterable, Iterator

from sparsemerge.documents.corpus_database import CorpusDatabase
from sparsemerge.documents.evaluation_store import SELECT_ROWS, Row
from sparsemerge.documents.fingerprints import FINGERPRINT_TYPE, Fingerprints, compute_fingerprints, decode_fingerprints
from sparsemerge.documents.overlap import MAXIMUM_TEXTS_PER_FINGERPRINT, OverlapIndex

HELD_OUT_PERIOD = 20
# A larger unit is a standard form, which can be most of a member's data.
MAXIMUM_UNIT_SIZE = 50
# Contracts are added only while fewer are present, and then until they have this many passages.
MINIMUM_CONTRACT_COUNT, PASSAGE_COUNT = 2, 2048
# Without a present one, the set gets one of this many new units even if HELD_OUT_PERIOD selects none.
MINIMUM_UNIT_COUNT = 5
# If more contracts than this fraction and this count overlap the set, they may come from the same templates as it does.
MAXIMUM_OVERLAP_FRACTION, MAXIMUM_OVERLAP_COUNT = 0.1, 2
FORMER_FINGERPRINT_COUNT = 128
# Of the fingerprints of an instance of a form. One with fewer of its own is a draft, whose text is trained on.
MINIMUM_OWN_SHARE = 0.08
# If more of the instances overlap other contracts, the rest are mostly those whose overlap the fingerprints miss.
MAXIMUM_REJECTED_SHARE = 0.75
# The values of `is_held_out`. The overlapping passages of a contract with OVERLAP are in `dropped_passages`.
OVERLAP, TRAINING, EVALUATION = -1, 0, 1
# The representatives of one unit in ?2, and the drafts of the evaluation set, if they are entirely new.
SELECT_CANDIDATES = f"""SELECT group_key FROM contracts WHERE objective = ?1 GROUP BY group_key
    HAVING count(is_held_out) = 0 AND NOT max(digest IN (SELECT digest FROM former_contracts))
        AND (max(id IN (SELECT id FROM temp.successors)) OR group_key IN (
            SELECT unit FROM contracts WHERE objective = ?1 AND unit % ?2 = 0
            GROUP BY unit HAVING count(DISTINCT group_key) <= {MAXIMUM_UNIT_SIZE}))
    ORDER BY group_key"""
# One in HELD_OUT_PERIOD of the entirely new contracts of the larger units, such as prompts that share an instruction.
SELECT_FORM_INSTANCES = f"""SELECT group_key FROM contracts WHERE objective = ?1 AND group_key % {HELD_OUT_PERIOD} = 0
    GROUP BY group_key HAVING count(is_held_out) = 0 AND NOT max(digest IN (SELECT digest FROM former_contracts))
        AND max(unit) IN (SELECT unit FROM contracts WHERE objective = ?1
            GROUP BY unit HAVING count(DISTINCT group_key) > {MAXIMUM_UNIT_SIZE})
    ORDER BY group_key"""
IS_PRESENT = "EXISTS (SELECT 1 FROM contracts WHERE digest = evaluation_contracts.digest)"
# The + avoids the index, in whose order SQLite would read the rows of nearly all contracts at random.
HAS_OBJECTIVE = "+objective = ?"
IN_GROUP = "objective = ? AND group_key = ?"
FROM_GROUP = f"FROM contracts JOIN fingerprints ON contract = id WHERE {IN_GROUP}"
SELECT_GROUP = f"SELECT digest, group_key, content {FROM_GROUP}"


def split_new_contracts(database: CorpusDatabase, key: bytes, stored_rows: list[Row] | None) -> None:
    """Sets each missing `is_held_out`. `key` is that of the fingerprints, and `stored_rows` are the member's set."""
    execute = database.execute
    is_extended = stored_rows is not None and _extend_set(database, stored_rows)
    query = "SELECT DISTINCT objective FROM contracts NOT INDEXED WHERE ? OR is_held_out IS NULL ORDER BY objective"
    for (objective,) in execute(query, [is_extended]).fetchall():
        _hold_out_known_contracts(database, objective)
        query = f"SELECT count(DISTINCT group_key) FROM contracts WHERE {HAS_OBJECTIVE} AND is_held_out = {EVALUATION}"
        if (present_count := database.query_number(query, objective)) < MINIMUM_CONTRACT_COUNT:
            _refill_set(database, objective, is_empty=not present_count)
        else:
            _add_contracts(database, objective, _list_successors(database, objective))
        if is_extended:  # All contracts are compared with the new set. One that this run has trained on is not used.
            query = f"UPDATE contracts SET is_held_out = {OVERLAP} WHERE objective = ? AND is_held_out = {TRAINING}"
            execute(query, [objective])
        _drop_overlaps(database, objective, key)
    execute("DELETE FROM former_contracts WHERE digest IN (SELECT digest FROM contracts)")
    query = f"""SELECT 1 FROM samples CROSS JOIN contracts ON id = contract WHERE samples.objective = ?1
        AND key NOT IN (SELECT key FROM dropped_passages WHERE objective = ?1)
        GROUP BY key HAVING max(is_held_out) < {EVALUATION} LIMIT 1"""
    for (objective,) in execute("SELECT DISTINCT objective FROM contracts").fetchall():
        if not execute(query, [objective]).fetchone():  # Holding out would leave nothing to train on.
            execute(f"UPDATE contracts SET is_held_out = {TRAINING} WHERE objective = ?", [objective])
            execute("DELETE FROM dropped_passages WHERE objective = ?", [objective])
            execute(f"DELETE FROM evaluation_contracts WHERE objective = ? AND {IS_PRESENT}", [objective])


def _compute_identity(digest: int, objective: str, group_key: int, content: bytes) -> tuple[object, ...]:
    """Unlike `digest`, it is that of the text before redaction, without letter case, punctuation and spacing."""
    return objective, group_key if group_key != digest else None, content[: FINGERPRINT_TYPE.itemsize]


def _extend_set(database: CorpusDatabase, rows: list[Row]) -> bool:
    """Adds the `rows` that another run has stored. Returns whether any was missing."""
    identities = {_compute_identity(*row) for row in database.execute(SELECT_ROWS)}
    missing_rows = [row for row in rows if _compute_identity(*row) not in identities]
    query = "INSERT OR IGNORE INTO evaluation_contracts VALUES (?, ?, ?, ?)"
    return database.executemany(query, missing_rows).rowcount > 0


def _hold_out_known_contracts(database: CorpusDatabase, objective: str) -> None:
    """Finds the set among the new contracts, also after a change of the redactions or of a reader."""
    execute = database.execute
    query = f"SELECT * FROM evaluation_contracts WHERE objective = ? AND NOT {IS_PRESENT}"
    absent_digests = {_compute_identity(*row): row[0] for row in execute(query, [objective])}
    query = """SELECT digest, objective, group_key, substr(content, 1, 8)
        FROM contracts NOT INDEXED CROSS JOIN fingerprints ON contract = id WHERE is_held_out IS NULL"""
    for row in execute(query) if absent_digests else ():
        # An earlier reader may have missed its "contract".
        identities = (_compute_identity(row[0], row[1], group_key, row[3]) for group_key in (row[2], row[0]))
        if (
            digest := next((absent_digests.pop(item) for item in identities if item in absent_digests), None)
        ) is not None:
            query = "UPDATE OR IGNORE evaluation_contracts SET digest = ?, group_key = ? WHERE digest = ?"
            execute(query, [row[0], row[2], digest])
    execute(f"""UPDATE contracts SET is_held_out = {EVALUATION}
        WHERE is_held_out IS NULL AND digest IN (SELECT digest FROM evaluation_contracts)""")


def _list_successors(database: CorpusDatabase, objective: str) -> list[int]:
    """Returns one entirely new draft for each contract of the set that is absent and has no draft in the set."""
    query = f"""SELECT max({IS_PRESENT}) FROM evaluation_contracts WHERE objective = ?
        GROUP BY group_key ORDER BY group_key"""
    absent_indices = {index for index, (flag,) in enumerate(database.execute(query, [objective])) if not flag}
    if not absent_indices:
        return []
    index, group_keys = _load_evaluation_set(database, objective)[1], []
    query = """SELECT group_key FROM contracts
        WHERE objective = ?1 AND group_key = (SELECT group_key FROM contracts WHERE id = ?2) GROUP BY group_key
        HAVING count(is_held_out) = 0 AND NOT max(digest IN (SELECT digest FROM former_contracts))"""
    for contract_id, fingerprints in database.iterate_fingerprints("objective = ? AND is_held_out IS NULL", objective):
        if (overlaps := set(index.find_overlaps(fingerprints))) and overlaps <= absent_indices:
            rows = database.execute(query, [objective, contract_id]).fetchall()
            group_keys += [group_key for (group_key,) in rows if group_key not in group_keys]
            absent_indices -= overlaps if rows else set()
    return group_keys


def record_former_contracts(database: CorpusDatabase, condition: str, key: bytes) -> None:
    """Precedes the deletion of the contracts that meet the SQL `condition`."""
    query = f"""SELECT id, digest, content FROM contracts LEFT JOIN fingerprints ON contract = id
        WHERE is_held_out = {TRAINING} AND {condition}"""
    for contract_id, digest, content in database.execute(query):
        fingerprints = decode_fingerprints(content) if content else _compute_from_passages(database, contract_id, key)
        sample = fingerprints[:: math.ceil(len(fingerprints) / FORMER_FINGERPRINT_COUNT)]
        database.execute("REPLACE INTO former_contracts VALUES (?, ?)", [digest, sample.tobytes()])


def restore_evaluation_set(database: CorpusDatabase, key: bytes) -> None:
    """Derives it from the held-out contracts of an earlier format, or from those that had another `key`."""
    database.execute("DELETE FROM evaluation_contracts")
    database.execute("UPDATE former_contracts SET content = NULL")
    for (objective,) in database.execute("SELECT DISTINCT objective FROM contracts").fetchall():
        condition = f"objective = ? AND is_held_out = {EVALUATION}"
        query = f"SELECT DISTINCT group_key FROM contracts WHERE {condition} ORDER BY group_key"
        for group_key in _limit_groups(database, objective, database.execute(query, [objective]).fetchall()):
            query = f"SELECT id, digest FROM contracts WHERE {condition} AND group_key = ?"
            for contract_id, digest in database.execute(query, [objective, group_key]):
                row = [digest, objective, group_key, _compute_from_passages(database, contract_id, key).tobytes()]
                database.execute("INSERT INTO evaluation_contracts VALUES (?, ?, ?, ?)", row)
    database.execute(f"UPDATE contracts SET is_held_out = NULL WHERE is_held_out = {EVALUATION}")


def _compute_from_passages(database: CorpusDatabase, contract_id: int, key: bytes) -> Fingerprints:
    records = [record for _, record in database.list_passage_records(contract_id)]
    return compute_fingerprints({"text": "".join(item["text"] for item in records)} if records[1:] else records[0], key)


def _limit_groups(database: CorpusDatabase, objective: str, rows: Iterable[tuple[int]]) -> Iterable[int]:
    passage_count = 0
    for (group_key,) in rows:
        yield group_key
        if (passage_count := passage_count + len(database.list_group_passages(objective, group_key))) >= PASSAGE_COUNT:
            return


def _group_rows(rows: Iterable[tuple[int, int, bytes]]) -> list[list[Fingerprints]]:
    """Takes the digest, the group key and the fingerprints of each contract, sorted by group."""
    return [[decode_fingerprints(row[2]) for row in group] for _, group in itertools.groupby(rows, lambda row: row[1])]


def _load_evaluation_set(database: CorpusDatabase, objective: str) -> tuple[list[int], OverlapIndex]:
    query = "SELECT digest, group_key, content FROM evaluation_contracts WHERE objective = ? ORDER BY group_key"
    rows = database.execute(query, [objective]).fetchall()
    return [digest for digest, _, _ in rows], OverlapIndex(_group_rows(rows))


def _list_candidates(database: CorpusDatabase, objective: str, is_empty: bool) -> list[int]:
    execute, (digests, index) = database.execute, _load_evaluation_set(database, objective)
    execute("CREATE TEMP TABLE IF NOT EXISTS successors (id INTEGER PRIMARY KEY)")
    execute("DELETE FROM successors")
    contracts = database.iterate_fingerprints("is_held_out IS NULL") if digests else ()
    rows = [(contract_id,) for contract_id, fingerprints in contracts if index.find_overlaps(fingerprints)]
    database.executemany("INSERT INTO successors VALUES (?)", rows)
    if not (rows := execute(SELECT_CANDIDATES, [objective, HELD_OUT_PERIOD]).fetchall()) and is_empty:
        rows = execute(SELECT_CANDIDATES, [objective, 1]).fetchall()[MINIMUM_UNIT_COUNT - 1 :][:1]
    return list(_limit_groups(database, objective, rows))


def _refill_set(database: CorpusDatabase, objective: str, is_empty: bool) -> None:
    """Without a set the member cannot vote, so an empty one has two further sources."""
    candidates = _list_candidates(database, objective, is_empty)
    if _add_contracts(database, objective, candidates) or not is_empty:
        return
    # Records of another objective can quote every contract.
    if not _add_contracts(database, objective, candidates, compares_other_objectives=False):
        _add_form_instances(database, objective)


def _add_contracts(
    database: CorpusDatabase, objective: str, group_keys: list[int], compares_other_objectives: bool = True
) -> bool:
    """Adds those of the groups that overlap nothing that was trained on. Returns whether there are any."""
    groups, overlaps = [(objective, group_key) for group_key in group_keys], set[int]()
    condition = f"is_held_out = {TRAINING} AND (? OR {HAS_OBJECTIVE})"
    trained = _iterate_with_former_contracts(database, condition, compares_other_objectives, objective)
    if groups and (first := list(itertools.islice(trained, 1))):
        index = OverlapIndex(_group_rows(row for group in groups for row in database.execute(SELECT_GROUP, group)))
        index.remove_common_text((fingerprints for _, fingerprints in database.iterate_fingerprints()), 0)
        overlaps.update(itertools.chain.from_iterable(map(index.find_overlaps, itertools.chain(first, trained))))
    _insert_groups(database, groups := [group for position, group in enumerate(groups) if position not in overlaps])
    return bool(groups)


def _add_form_instances(database: CorpusDatabase, objective: str) -> None:
    """Adds those of SELECT_FORM_INSTANCES that overlap no other contract, so that none is dropped from training."""
    group_keys = list(
        _limit_groups(database, objective, database.execute(SELECT_FORM_INSTANCES, [objective]).fetchall())
    )
    if not (rows := [row for key in group_keys for row in database.execute(SELECT_GROUP, [objective, key])]):
        return
    index, overlaps = OverlapIndex(texts := _group_rows(rows)), set[int]()
    own_texts = index.remove_common_text((fingerprints for _, fingerprints in database.iterate_fingerprints()), 0)
    condition = f"{HAS_OBJECTIVE} AND group_key NOT IN (SELECT value FROM json_each(?))"
    for fingerprints in _iterate_with_former_contracts(database, condition, objective, json.dumps(group_keys)):
        if len(positions := index.find_overlaps(fingerprints)) >= MAXIMUM_TEXTS_PER_FINGERPRINT:
            return  # The form has not become common, and the index has omitted further overlaps.
        overlaps.update(positions)
    if len(overlaps) > MAXIMUM_REJECTED_SHARE * len(texts):
        return
    for position, pair in enumerate(zip(own_texts, texts, strict=True)):
        own_count, count = (sum(len(record) - 1 for record in text) for text in pair)
        if position not in overlaps and own_count >= MINIMUM_OWN_SHARE * count:
            _insert_groups(database, [(objective, group_keys[position])])
    # _drop_overlaps counts only the new contracts, among which the form may not be common.
    contents = zip((record.tobytes() for text in own_texts for record in text), (row[0] for row in rows), strict=True)
    database.executemany("UPDATE evaluation_contracts SET content = ? WHERE digest = ?", contents)


def _iterate_with_former_contracts(
    database: CorpusDatabase, condition: str, *parameters: object
) -> Iterator[Fingerprints]:
    yield from (fingerprints for _, fingerprints in database.iterate_fingerprints(condition, *parameters))
    for (content,) in database.execute("SELECT content FROM former_contracts WHERE content IS NOT NULL"):
        yield decode_fingerprints(content)


def _insert_groups(database: CorpusDatabase, groups: list[tuple[str, int]]) -> None:
    query = f"INSERT OR IGNORE INTO evaluation_contracts SELECT digest, objective, group_key, content {FROM_GROUP}"
    database.executemany(query, groups)
    database.executemany(f"UPDATE contracts SET is_held_out = {EVALUATION} WHERE {IN_GROUP}", groups)


def _has_common_templates(database: CorpusDatabase, objective: str) -> bool:
    """Reports whether most contracts overlap the set, common text included. Drafts of it are a minority."""
    held_out = database.iterate_fingerprints(f"objective = ? AND is_held_out = {EVALUATION}", objective)
    index = OverlapIndex([[fingerprints] for _, fingerprints in held_out])
    flags = [bool(index.find_overlaps(item)) for _, item in database.iterate_fingerprints("objective = ?", objective)]
    return 2 * sum(flags) > len(flags)


def _drop_overlaps(database: CorpusDatabase, objective: str, key: bytes) -> None:
    """Compares the new contracts, and again those with OVERLAP, because their text may have become common."""
    execute, (digests, index) = database.execute, _load_evaluation_set(database, objective)
    condition = f"{HAS_OBJECTIVE} AND coalesce(is_held_out, {OVERLAP}) = {OVERLAP}"
    # Without a ratio, even the whole text of a blank form can become common.
    texts = index.remove_common_text((item for _, item in database.iterate_fingerprints(condition, objective)), 0)
    rows = zip((fingerprints.tobytes() for text in texts for fingerprints in text), digests, strict=True)
    database.executemany("UPDATE evaluation_contracts SET content = ? WHERE digest = ?", rows)
    query = f"""SELECT id FROM contracts WHERE {condition}
        AND group_key IN (SELECT group_key FROM evaluation_contracts WHERE objective = contracts.objective)"""
    added_records = {contract_id for (contract_id,) in execute(query, [objective])}
    contracts = index.select_hits(database.iterate_fingerprints(condition, objective))
    contract_ids = {contract_id for contract_id, item in contracts if index.find_overlaps(item)}
    contract_count = database.query_number("SELECT count(*) FROM contracts WHERE objective = ?", objective)
    is_frequent = len(contract_ids) > max(MAXIMUM_OVERLAP_COUNT, MAXIMUM_OVERLAP_FRACTION * contract_count)
    if is_frequent and _has_common_templates(database, objective):
        query = f"SELECT id FROM contracts WHERE unit IN (SELECT unit FROM contracts WHERE is_held_out = {EVALUATION})"
        draft_ids = {contract_id for (contract_id,) in execute(query)}
        contract_ids = {
            contract_id
            for contract_id, item in database.iterate_fingerprints(condition, objective)
            if contract_id in contract_ids and (contract_id in draft_ids or index.contains_text(item))
        }
    execute(f"UPDATE contracts SET is_held_out = {TRAINING} WHERE {condition}", [objective])
    execute("DELETE FROM dropped_passages WHERE objective = ?", [objective])
    for contract_id in contract_ids | added_records:
        execute(f"UPDATE contracts SET is_held_out = {OVERLAP} WHERE id = ?", [contract_id])
        passages = database.list_passage_records(contract_id)
        for passage_key, record in passages:
            if contract_id in added_records or not passages[1:] or index.has_hit(compute_fingerprints(record, key)):
                execute("REPLACE INTO dropped_passages VALUES (?, ?)", [objective, passage_key])
