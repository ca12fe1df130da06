"""Groups the drafts in a corpus into units, which are a function of its current contracts."""

import collections
import os
import shlex
from collections.abc import Iterator
from typing import Any

import numpy
from numpy.typing import NDArray

from sparsemerge.documents.corpus_database import CorpusDatabase
from sparsemerge.documents.evaluation_set import HELD_OUT_PERIOD, MAXIMUM_UNIT_SIZE
from sparsemerge.documents.similarity import compute_sketch, group_sketches
from sparsemerge.errors import SparsemergeError
from sparsemerge.redaction.redactor import mask_substitutes

# A checksum sums digests without these low bits, so that it cannot overflow.
CHECKSUM_SHIFT = 28
MAXIMUM_SKETCHED_PASSAGES = 1000
# With more drafts of standard forms than this, private training would spend its budget on a small part of the data.
FORM_SHARE = 0.9
FORM_PROBLEM = (
    "{} of {} contracts count as drafts and would be unused, because they mostly consist of the same form or "
    "instruction. Shorten that, or remove the drafts."
)
# Maps an SQL condition to the reason why its files prevent private training.
UNIT_PROBLEMS = {
    "group_key = digest AND contract_count > 1 AND has_records": (
        'Records of {} may be of one contract; give each the field "contract".'
    ),
    "is_ambiguous AND NOT is_draft": "The near-duplicates of {} link contracts that do not resemble each other.",
    "is_ambiguous AND is_draft": "Remove or --skip those near-duplicates, which are in {}.",
}
# The groups that the exhaustive search of private training finds to be drafts of another, or ambiguous.
CREATE_DRAFTS_TABLE = """
DROP TABLE IF EXISTS temp.drafts; CREATE TEMP TABLE drafts (group_key INTEGER PRIMARY KEY, is_draft, is_ambiguous);
"""
# The digest of a text includes its "contract" value, so groups with the same passages are compared by these sums.
INSERT_EXACT_COPIES = """
INSERT INTO drafts SELECT group_key, 1, 0 FROM (
    SELECT group_key, row_number() OVER (PARTITION BY sum(key >> 31), sum(key & 0x7FFFFFFF) ORDER BY group_key) AS rank
    FROM contracts CROSS JOIN samples ON contract = id WHERE contracts.objective = ? GROUP BY group_key)
WHERE rank > 1
"""


def assign_units(database: CorpusDatabase) -> None:
    """Sets each `unit`, unless no contract has changed."""
    execute = database.execute
    checksum = database.query_number("SELECT sum(digest >> ?) FROM contracts", CHECKSUM_SHIFT)
    # Contracts that return after an interrupted scan restore the checksum, but have no unit.
    is_grouped = not database.query_number("SELECT count(*) FROM contracts WHERE unit IS NULL")
    if database.replace_setting("grouping", str(checksum)) == str(checksum) and is_grouped:
        return
    execute("UPDATE contracts SET unit = group_key")
    query = "UPDATE contracts SET unit = ? WHERE objective = ? AND group_key = ?"
    for (objective,) in execute("SELECT DISTINCT objective FROM contracts").fetchall():
        for group_key, unit, _ in _group_drafts(database, objective, is_exhaustive=False):
            execute(query, [unit, objective, group_key])


def list_privacy_units(database: CorpusDatabase, objective: str, are_distinct: bool) -> NDArray[numpy.int64]:
    """Returns the `group_key` of each contract for private training. Of its drafts, only the longest is used.

    Raises SparsemergeError if a contract may be several units or affect another one, unless `are_distinct` declares
    each document, each value of the field "contract" and each record without it a contract of its own.
    """
    database.executescript(CREATE_DRAFTS_TABLE)
    problems = []
    if not are_distinct:
        drafts = list(_group_drafts(database, objective, True))
        rows = [(key, unit != key, flag) for key, unit, flag in drafts]
        sizes = collections.Counter(unit for key, unit, _ in drafts if unit != key)
        count = database.query_number("SELECT count(DISTINCT group_key) FROM contracts WHERE objective = ?", objective)
        if (draft_count := sum(size for size in sizes.values() if size >= MAXIMUM_UNIT_SIZE)) > FORM_SHARE * count:
            problems.append(FORM_PROBLEM.format(draft_count, count))
        with database:
            database.executemany("INSERT INTO drafts VALUES (?, ?, ?)", rows)
    elif database.query_number("SELECT count(*) FROM contracts WHERE group_key != digest"):
        with database:
            database.execute(INSERT_EXACT_COPIES, [objective])
    for condition, problem in {} if are_distinct else UNIT_PROBLEMS.items():
        query = f"""SELECT DISTINCT path FROM contracts JOIN copies ON contract = contracts.id
            JOIN files ON files.id = file LEFT JOIN drafts USING (group_key) WHERE objective = ? AND {condition}"""
        if paths := [os.fsdecode(path) for (path,) in database.execute(query, [objective])]:
            problems.append(problem.format(shlex.join(paths)))
    if problems:
        raise SparsemergeError(
            f"private training must know which texts are one contract. {' '.join(problems)} If each document, "
            '"contract" value and line without one is another contract, pass --distinct-contracts instead'
        )
    # Unlike `is_held_out`, this split does not depend on other contracts.
    query = f"""SELECT DISTINCT group_key FROM contracts LEFT JOIN drafts USING (group_key)
        WHERE objective = ? AND group_key % {HELD_OUT_PERIOD} AND is_draft IS NOT 1 ORDER BY group_key"""
    return numpy.fromiter((key for (key,) in database.execute(query, [objective])), numpy.int64)


def get_compared_text(record: dict[str, Any]) -> str:
    """Omits system messages, which unrelated conversations share."""
    if "messages" in record:
        return " ".join(turn["content"] for turn in record["messages"] if turn["role"] != "system")
    return record["text"] if "text" in record else f"{record['prompt']} {record['completion']}"


def _group_drafts(database: CorpusDatabase, objective: str, is_exhaustive: bool) -> Iterator[tuple[int, int, bool]]:
    """Yields the key, the unit and the ambiguity of each group that is a draft of another one or ambiguous."""
    groups = numpy.fromiter(_update_sketches(database, objective), "3i8")
    # The longest text comes first, so that a blank form does not represent the contracts that were made from it.
    _, ids, group_keys = groups[numpy.argsort(-groups[:, 0], kind="stable")].T
    query = "SELECT sketch FROM sketches WHERE contract = ?"
    sketches = (database.execute(query, [int(item)]).fetchone()[0] for item in ids)
    indices, is_ambiguous = group_sketches(sketches, len(ids), database.path.parent, is_exhaustive)
    for index in numpy.flatnonzero(is_ambiguous | (ids[indices] != ids)):
        unit, group_key = group_keys[[indices[index], index]].tolist()
        yield group_key, unit, bool(is_ambiguous[index])


def _update_sketches(database: CorpusDatabase, objective: str) -> Iterator[tuple[int, int, int]]:
    """Yields the length, first id and key of each group, after computing its sketch if its texts have changed."""
    execute = database.execute
    query = """SELECT sum(length), min(id), group_key, sum(digest >> ?) FROM contracts WHERE objective = ?
        GROUP BY group_key ORDER BY group_key"""
    for length, first_id, group_key, checksum in execute(query, [CHECKSUM_SHIFT, objective]):
        if checksum != database.query_number("SELECT max(checksum) FROM sketches WHERE contract = ?", first_id):
            keys = database.list_group_passages(objective, group_key)[:MAXIMUM_SKETCHED_PASSAGES]
            rows = execute(
                "SELECT substitutes FROM contracts WHERE objective = ? AND group_key = ?", [objective, group_key]
            )
            substitutes = {line for (text,) in rows for line in (text or "").splitlines()}
            texts = (mask_substitutes(get_compared_text(database.get_record(key)), substitutes) for key in keys)
            sketch = compute_sketch(" ".join(sorted(texts)))
            execute("REPLACE INTO sketches VALUES (?, ?, ?)", [first_id, checksum, sketch])
        yield length, first_id, group_key
