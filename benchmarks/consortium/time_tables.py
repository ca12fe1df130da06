"""The Markdown tables of where a run's time went: its phases, the shares of each resource, and the last members."""

import collections
import dataclasses
from collections.abc import Callable, Iterable, Iterator

import numpy
from logs import ProcessLog, Record, RunLogs, get_start_time

# The members that finish after this share of them are the tail.
TAIL_START = 0.9
SMALLEST_LISTED_SHARE = 0.002
# A phase's end time and duration for each member, by the version whose publication it is timed from.
PhaseTimes = dict[int, list[tuple[float, float]]]


def format_table(header: Iterable[str], rows: Iterable[Iterable[object]]) -> str:
    """Returns a Markdown table."""
    header = list(header)
    lines = [header, ["---"] * len(header), *rows]
    return "".join("| " + " | ".join(map(str, line)) + " |\n" for line in lines)


def format_seconds(seconds: float) -> str:
    """Rounds to about three digits."""
    return f"{seconds:.{3 if abs(seconds) < 0.1 else 2 if abs(seconds) < 10 else 1 if abs(seconds) < 100 else 0}f}"


def format_phase(name: str, times: PhaseTimes, origins: dict[int, float]) -> list[object]:
    """Returns the medians over the rounds of the member count and of three end times, and two durations."""
    ends = [[end - origins[version] for end, _ in times[version]] for version in times if version in origins]
    if not ends:
        return [name, 0]
    quantiles = numpy.median([numpy.quantile(values, (0.5, TAIL_START, 1)) for values in ends], axis=0)
    durations = [seconds for version in times if version in origins for _, seconds in times[version]]
    figures = *quantiles, *numpy.quantile(durations, (0.5, 0.99))
    return [name, round(numpy.median(list(map(len, ends)))), *map(format_seconds, figures)]


def list_first_downloads(log: ProcessLog) -> list[Record]:
    """Returns the member's first verified version or preview, if it has one."""
    return sorted(log.events["preview verified"][:1] + log.events["version verified"][:1], key=get_start_time)[:1]


def list_saved_uploads(log: ProcessLog) -> list[Record]:
    """Returns the uploads that got the receipt `saved`."""
    return [record for record in log.events["upload ended"] if record["outcome"] == "saved"]


def list_selections(log: ProcessLog) -> list[Record]:
    """Returns the commits that made an update, with or without a delta."""
    return [record for record in log.events["delta accepted"] if record["has_update"]] + log.events["update selected"]


def iterate_phases(run: RunLogs) -> Iterator[list[object]]:
    """Yields the rows of the start, of a round, and of the end."""

    def collect_times(
        list_records: str | Callable[[ProcessLog], list[Record]],
        get_version: Callable[[Record], int] = lambda record: record["round"] - 1,
        get_times: Callable[[Record], tuple[float, float]] = lambda record: (record["time"], record["seconds"]),
        logs: list[ProcessLog] = run.members,
    ) -> PhaseTimes:
        times: PhaseTimes = collections.defaultdict(list)
        for log in logs:
            for record in log.events[list_records] if isinstance(list_records, str) else list_records(log):
                times[get_version(record)].append(get_times(record))
        return times

    def format_single_phase(name: str, origin: float, list_records: Callable[[ProcessLog], list[Record]]) -> list:
        return format_phase(name, collect_times(list_records, lambda _: 0), {0: origin})

    def time_since(origin: float, times: Iterable[float]) -> list[Record]:
        return [{"time": time, "seconds": time - origin} for time in times]

    start, end, last_version = run.creation_time, run.end_time, max(run.publications)
    yield ["**Start**, from `run create`"]
    for name, list_records in {
        "Head of the map": lambda log: time_since(start, map(get_start_time, list_first_downloads(log))),
        "First version": list_first_downloads,
        "First step begins": lambda log: time_since(start, map(get_start_time, log.events["round"][:1])),
        "First saved update": lambda log: list_saved_uploads(log)[:1],
        "Preconditioner in use": lambda log: log.events["preconditioner"][:1],
    }.items():
        yield format_single_phase(name, start, list_records)

    def time_transfer(record: Record) -> tuple[float, float]:
        return get_start_time(record) + record["transfer_seconds"], record["transfer_seconds"]

    def time_receipt(record: Record) -> tuple[float, float]:
        return record["time"], record["seconds"] - record["transfer_seconds"]

    def time_publication(record: Record) -> tuple[float, float]:
        return record["time"], record["prepare_seconds"] + record["commit_seconds"]

    def time_merge(record: Record) -> tuple[float, float]:
        return record["time"] - time_publication(record)[1], record["merge_seconds"]

    def collect_server_times(get_times: Callable[[Record], tuple[float, float]]) -> PhaseTimes:
        return collect_times("published version", lambda record: record["version"] - 1, get_times, run.servers)

    yield ["**A round**, from the previous publication"]
    origins = {version: record["time"] for version, record in run.publications.items() if version < last_version}
    for name, times in {
        "Preview download": collect_times("preview verified", lambda record: record["version"]),
        "Training": collect_times("round"),
        "Hand-over to the agent": collect_times("submission"),
        "Selection and encoding": collect_times(list_selections),
        "Upload": collect_times(list_saved_uploads, get_times=time_transfer),
        "Replication and receipt": collect_times(list_saved_uploads, get_times=time_receipt),
        "Merge": collect_server_times(time_merge),
        "Publication": collect_server_times(time_publication),
    }.items():
        yield format_phase(name, times, origins)

    yield ["**End**, from the last publication"]
    for name, list_records in {
        "Exact last version": lambda log: [
            record for record in log.events["version verified"] if record["version"] == last_version
        ][:1],
        "Final comparison, and the trainer's exit": lambda log: time_since(
            end, (record["time"] for record in log.events["exit"] if record["code"] == 0)
        ),
    }.items():
        yield format_single_phase(name, end, list_records)


def sum_overlap(transfers: Iterable[Record], start_time: float, end_time: float) -> float:
    """Returns the seconds between two times during which any of `transfers` is in progress."""
    total_seconds = 0.0
    for record in sorted(transfers, key=get_start_time):
        seconds = min(record["time"], end_time) - max(get_start_time(record), start_time)
        if seconds > 0:
            total_seconds, start_time = total_seconds + seconds, record["time"]
    return total_seconds


def format_shares(amounts: dict[str, float]) -> str:
    """Lists each amount's share of the total, largest first."""
    total = sum(amounts.values()) or 1
    shares = sorted(((amount / total, name) for name, amount in amounts.items()), reverse=True)
    return ", ".join(f"{name} {share:.1%}" for share, name in shares if share >= SMALLEST_LISTED_SHARE)


def iterate_resources(run: RunLogs) -> Iterator[list[str]]:
    """Yields the shares of the time from the opening of round 1 to the last publication."""
    period = run.opening_time, run.end_time

    def sum_counter(logs: list[ProcessLog], source: str, key: str) -> float:
        return sum(log.sum_increments(source, key, *period) for log in logs)

    def describe_process(logs: list[ProcessLog], source: str) -> str:
        states = {state: sum_counter(logs, source, f"{state}_count") for state in ("running", "disk", "sleeping")}
        core_count = sum_counter(logs, source, "cpu_seconds") / sum_counter(logs, "", "time")
        return f"{format_shares(states)}; {core_count:.3f} cores"

    def describe_machines(logs: list[ProcessLog]) -> str:
        total, idle, steal = (sum_counter(logs, "machine", f"{name}_seconds") for name in ("total", "idle", "steal"))
        mbit = 8e-6 * sum_counter(logs, "machine", "sent_bytes") / sum_counter(logs, "", "time")
        shares = format_shares({"busy": total - idle - steal, "idle": idle, "steal": steal})
        return f"{shares}; {mbit:.1f} Mbit/s sent"

    activities, link_seconds = collections.Counter(), collections.Counter()
    for log in run.members:
        for record in log.events["round"][1:]:
            if record["time"] <= run.end_time:
                activities.update(record["sample_counts"])
        uploads, downloads = log.events["upload"], log.events["download"]
        sending, receiving, busy = (sum_overlap(items, *period) for items in (uploads, downloads, uploads + downloads))
        link_seconds.update(
            {"sending": busy - receiving, "receiving": busy - sending, "both": sending + receiving - busy}
        )
        link_seconds["idle"] += period[1] - period[0] - busy
    yield ["Trainer's main thread", format_shares(activities)]
    yield ["Member's link", format_shares(link_seconds)]
    yield ["Agent", describe_process(run.members, "agent")]
    yield ["Members' machines", describe_machines(run.members)]
    for log in run.servers:
        yield [log.name, f"{describe_process([log], 'process')}. Its machine: {describe_machines([log])}"]


@dataclasses.dataclass
class SavedUpdate:
    """The path of one saved update, from the previous publication to its receipt."""

    receipt_seconds: float
    phase_seconds: dict[str, float]
    properties: dict[str, float]


def iterate_saved_updates(log: ProcessLog, run: RunLogs) -> Iterator[tuple[int, SavedUpdate]]:
    """Yields the round and the path of each update that the member has had saved after round 1."""
    selections = {record["round"]: record for record in list_selections(log)}
    standby_rounds = {record["round"] for record in log.events["round open"] if record["standby"]}
    total, steal = (log.sum_increments("machine", key, 0, run.end_time) for key in ("total_seconds", "steal_seconds"))
    for upload in list_saved_uploads(log):
        if (number := upload["round"]) - 1 not in run.publications:
            continue
        opening_time, start_time = run.publications[number - 1]["time"], get_start_time(upload)
        end_time, selection = start_time + upload["transfer_seconds"], selections[number]
        downloads = [item for item in log.events["download"] if opening_time < item["time"] < end_time + 60]
        receiving_seconds = sum_overlap(downloads, opening_time, get_start_time(selection))
        phase_seconds = {
            "receiving": receiving_seconds,
            "waiting for the planned start": get_start_time(selection) - opening_time - receiving_seconds,
            "selecting, encoding and on disk": start_time - get_start_time(selection),
            "sending": upload["transfer_seconds"],
            "waiting for the receipt": upload["time"] - end_time,
        }
        properties = {
            "download during the upload, s": sum_overlap(downloads, start_time, end_time),
            "share that substitutes": number in standby_rounds,
            "share without a delta": selection["event"] == "update selected",
            "trainer's speed": log.events["member"][0]["speed"],
            "machine's steal share": steal / total,
        }
        yield number, SavedUpdate(upload["time"] - opening_time, phase_seconds, properties)


def compare_tail(run: RunLogs) -> Iterator[list[str]]:
    """Yields mean figures of each round's saved updates: those up to TAIL_START, the later ones, and the last."""
    rounds = collections.defaultdict(list)
    for log in run.members:
        for number, update in iterate_saved_updates(log, run):
            rounds[number].append(update)
    groups: list[list[dict[str, float]]] = [[], [], []]
    for updates in rounds.values():
        updates.sort(key=lambda update: update.receipt_seconds)
        tail_index = int(TAIL_START * len(updates))
        for group, part in zip(groups, (updates[:tail_index], updates[tail_index:], updates[-1:]), strict=True):
            for update in part:
                waiting_seconds = max(0, updates[tail_index].receipt_seconds - update.receipt_seconds)
                seconds = update.phase_seconds | {f"waiting for {TAIL_START:.0%} of the others": waiting_seconds}
                group.append({f"{name}, s": value for name, value in seconds.items()} | update.properties)
    for name in groups[0][0]:
        yield [name.capitalize(), *(f"{numpy.mean([item[name] for item in group]):.2f}" for group in groups)]


def format_tables(run: RunLogs) -> str:
    """Returns the three tables."""
    phase_header = "Phase", "Members", "50% done, s", "90%", "Last", "One request: median, s", "Slowest 1%"
    tables = (
        format_table(phase_header, iterate_phases(run)),
        format_table(("Resource", "Shares of the time"), iterate_resources(run)),
        format_table(("Mean of a round's saved updates", "First 90%", "Last 10%", "The last"), compare_tail(run)),
    )
    return "\n".join(tables)
