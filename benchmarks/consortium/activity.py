"""Records a trainer's rounds and submissions, and samples what its main thread does."""

import collections
import queue
import sys
import threading
import time
import traceback
from collections.abc import Iterator
from pathlib import Path
from types import FrameType
from typing import Any

from supervise import append_event

from sparsemerge.agent.client import AgentClient, Task
from sparsemerge.training.coordinate_map import CoordinateMap
from sparsemerge.training.rounds import Round

SAMPLE_INTERVAL_SECONDS = 0.23
# A sample belongs to the outermost of these functions, or else to the innermost function of the package.
ACTIVITIES = {
    "run_step": "steps",
    "iterate_examples": "tokenizing",
    "measure_divergence": "probes",
    "shrink_singular_values": "shrinkage",
    "_evaluate_version": "evaluation",
    "evaluate_version": "evaluation",
    "_submit_delta": "hand-over",
    "_follow_version": "start point",
    "wait_for_vectors": "start point",
    "receive_task": "task",
}


def classify_stack(frame: FrameType) -> str:
    """Returns the activity of a thread's innermost `frame`, with the prefix `waiting: ` if the thread is blocked."""
    codes = [item.f_code for item, _ in traceback.walk_stack(frame)]
    names = [ACTIVITIES[code.co_name] for code in reversed(codes) if code.co_name in ACTIVITIES]
    names += [code.co_name for code in codes if "/python/sparsemerge/" in code.co_filename]
    is_blocked = Path(codes[0].co_filename).name in ("threading.py", "socket.py")
    return "waiting: " * is_blocked + (names[0] if names else "unknown")


class ActivitySampler:
    """Appends the events `round`, `submission` and `preconditioner`, in a thread that is not throttled."""

    def __init__(self, output_directory: Path) -> None:
        self._output_directory = output_directory
        self._events: queue.SimpleQueue[tuple[str, dict[str, Any]]] = queue.SimpleQueue()

    def start_sampling(self) -> None:
        """Call it in the main thread, before the first round."""
        iterate_steps, submit_delta = Round.iterate_steps, AgentClient.submit_delta
        read_preconditioner = CoordinateMap.read_preconditioner

        def iterate_recorded_steps(current_round: Round) -> Iterator[int]:
            start_time = time.time()
            yield from iterate_steps(current_round)
            fields = {"round": current_round.number, "step_count": current_round.step_count}
            self._add_event("round", start_time, step_seconds=round(current_round.training_seconds, 3), **fields)

        def submit_recorded_delta(client: AgentClient, task: Task, **fields: Any) -> None:
            start_time = time.time()
            submit_delta(client, task, **fields)
            self._add_event("submission", start_time, round=task.round, token_count=fields.get("token_count", 0))

        def read_recorded_preconditioner(coordinate_map: CoordinateMap, path: str | Path) -> None:
            start_time = time.time()
            read_preconditioner(coordinate_map, path)
            if coordinate_map.preconditioner_factors:
                self._add_event("preconditioner", start_time)

        CoordinateMap.read_preconditioner = read_recorded_preconditioner
        Round.iterate_steps, AgentClient.submit_delta = iterate_recorded_steps, submit_recorded_delta
        threading.Thread(target=self._sample_thread, args=(threading.get_ident(),), daemon=True).start()

    def _add_event(self, event: str, start_time: float, **fields: Any) -> None:
        end_time = time.time()
        self._events.put((event, {"time": round(end_time, 3), "seconds": round(end_time - start_time, 3), **fields}))

    def _sample_thread(self, thread_id: int) -> None:
        sample_counts: collections.Counter[str] = collections.Counter()
        while frame := sys._current_frames().get(thread_id):
            sample_counts[classify_stack(frame)] += 1
            del frame  # It would retain the thread's tensors.
            while not self._events.empty():
                event, fields = self._events.get()
                if event == "round":
                    fields["sample_counts"], sample_counts = sample_counts, collections.Counter()
                append_event(self._output_directory, event, **fields)
            time.sleep(SAMPLE_INTERVAL_SECONDS)
