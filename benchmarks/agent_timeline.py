"""Prints the median timeline of each agent's round from the logs of `sparsemerge bench --agents N --keep`.

Usage: python benchmarks/agent_timeline.py ROUND_COUNT agent-*.log

Each round has a letter: S saved, s stale, x interrupted, - selected but not sent, and . on standby. Each event has the
time of its end since the round's opening, its duration, and its transfer time.
"""

import collections
import datetime
import shlex
import statistics
import sys
from pathlib import Path

EVENTS = {"task issued": "task", "delta accepted": "delta", "update selected": "select", "upload ended": "upload"}
EVENTS["preview verified"] = "preview"
OUTCOMES = {"saved": "S", "stale": "s", "": "x"}


def summarize_log(path: Path, round_count: int) -> str:
    """Returns the outcome of each round up to `round_count`, and the medians of its events."""
    opening_times: dict[int, float] = {}
    outcomes: dict[int, str] = {}
    samples = collections.defaultdict(list)
    for line in path.read_text().splitlines():
        record = dict(field.split("=", 1) for field in shlex.split(line) if "=" in field)
        number = int(record.get("round") or int(record.get("version", round_count)) + 1)
        if number > round_count:
            continue
        message, time = record["msg"], datetime.datetime.fromisoformat(record["time"]).timestamp()
        if message == "round open":
            opening_times.setdefault(number, time)
            outcomes.setdefault(number, "." if record["standby"] == "true" else "-")
        elif message == "upload ended" or (message == "update resolved" and record["outcome"] == "saved"):
            outcomes[number] = OUTCOMES[record["outcome"]]
        if message in EVENTS and number in opening_times:
            seconds = float(record.get("seconds", 0))
            samples[message].append((time - opening_times[number], seconds, float(record.get("transfer_seconds", 0))))
    medians = []
    for event, name in EVENTS.items():
        columns = map(statistics.median, zip(*samples[event], strict=True))
        medians += [name, "/".join(f"{median:.2f}" for median in columns if median)]
    return " ".join([path.stem, "".join(outcomes.get(number + 1, "?") for number in range(round_count)), *medians])


if __name__ == "__main__":
    for name in sys.argv[2:]:
        print(summarize_log(Path(name), int(sys.argv[1])))
