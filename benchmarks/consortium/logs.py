"""Reads the output directories of one run's members, servers and operator."""

import collections
import json
from datetime import datetime
from pathlib import Path
from typing import Any

import numpy

Record = dict[str, Any]


class ProcessLog:
    """The driver's events and the JSON logs of one output directory. Each record has a Unix `time`, at its end."""

    def __init__(self, directory: Path) -> None:
        self.name = directory.name
        self.events: dict[str, list[Record]] = collections.defaultdict(list)
        for path in (*directory.glob("events.jsonl"), *directory.glob("*.log")):
            for line in path.read_text().splitlines():
                if line.startswith('{"') and line.endswith("}"):
                    record = json.loads(line)
                    if "msg" in record:
                        record.update(event=record["msg"], time=datetime.fromisoformat(record["time"]).timestamp())
                    self.events[record["event"]].append(record)

    def sum_increments(self, source: str, key: str, start_time: float, end_time: float) -> float:
        """Returns the growth of a sampled counter of `source` between two times. A restart can reset the counter."""
        samples = (record for record in self.events["sample"] if start_time <= record["time"] <= end_time)
        values = [record[source].get(key, 0) if source else record[key] for record in samples]
        return float(numpy.diff(values).clip(min=0).sum())

    def get_peak_rss(self) -> int:
        """Returns the largest high-water mark of the resident memory, in bytes."""
        return max((record["process"]["peak_rss_bytes"] for record in self.events["sample"]), default=0)


class RunLogs:
    """The logs of one run. The earliest first step of any member is taken as the opening of round 1."""

    def __init__(self, directories: list[Path]) -> None:
        logs = {directory.name: ProcessLog(directory) for directory in sorted(directories)}
        self.operator = logs.pop("operator")
        self.members = [logs.pop(name) for name in list(logs) if name.startswith("member")]
        self.servers = list(logs.values())
        records = [record for log in self.servers for record in log.events["published version"]]
        self.publications = {record["version"]: record for record in sorted(records, key=lambda item: item["version"])}
        self.creation_time = self.operator.events["create"][0]["time"]
        self.opening_time = min(get_start_time(record) for log in self.members for record in log.events["round"][:1])
        self.end_time = self.publications[max(self.publications)]["time"]


def get_start_time(record: Record) -> float:
    """Returns the Unix time at which an event with a duration began."""
    return record["time"] - record["seconds"]
