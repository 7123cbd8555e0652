"""The formats of a fleet's samples and results, and the merging of results."""

import json
import subprocess
import tempfile
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import NotRequired, TypedDict

PERIOD_SECONDS = 5  # The resolution of the metrics and of collected results.
OTHER_SHARDS = 2**16 - 1  # The shard of a ShardState that sums the less congested ones.


class UsageSample(TypedDict):
    unix: float  # The end of the sampled time.
    seconds: float
    counters: dict[str, float]
    free_gb: float


class MetricSample(TypedDict):
    unix: float  # The end of the sampled time.
    seconds: float
    port: int
    counters: dict[str, float]
    gauges: dict[str, float]


class Failure(TypedDict):
    cause: str
    shard: int
    count: int


class ShardState(TypedDict):
    shard: int
    wait_s: float
    refusals: int


class Interval(TypedDict):
    unix: float  # The start.
    txn_per_s: float
    p50_ms: float
    p99_ms: float
    failed: int
    failures: NotRequired[list[Failure]]
    shards: NotRequired[list[ShardState]]


class Result(TypedDict):
    """The fields of a "primakv bench --output" file that the scripts use."""

    series: list[Interval]
    generators: list[int]
    generator_count: int
    start_unix: float
    duration_s: float
    acknowledged: int
    keys_written: NotRequired[int]
    p50_ms: float
    p99_ms: float
    failed: int
    violations: int
    locks_left: int


class Window(TypedDict):
    name: str
    start: float
    end: float


class Event(TypedDict):
    unix: float
    window_start: float
    name: str  # injected, started or ready.


class History(TypedDict):
    txn_per_s: float
    failed: int
    violations: int
    locks_left: int


class Machine(TypedDict):
    """All that collect.py saves for the report."""

    index: int
    role: str
    machine_count: int
    rate: int  # The offered txn/s of all generators.
    job_exit_code: int | None  # None while the job runs, and after it was killed.
    windows: list[Window]
    events: list[Event]
    usage: list[UsageSample]
    metrics: list[MetricSample]
    load: Result | None
    run: Result | None
    history: History | None


def merge_results(
    executable: str, results: Sequence[Result], map_start: Callable[[float], float]
) -> Result:
    """Merges any subset of a run's generators, and the intervals to which map_start gives one start.

    The txn_per_s of a merged interval is the sum over its parts.
    """
    with tempfile.TemporaryDirectory() as directory:
        paths = [Path(directory, f"{index}.json") for index in range(len(results))]
        for index, result in enumerate(results):
            series = [{**part, "unix": map_start(part["unix"])} for part in result["series"]]
            changes = {"series": series, "generators": [index], "generator_count": len(results)}
            paths[index].write_text(json.dumps({**result, **changes}))
        output = Path(directory, "merged")
        command = [executable, "bench", "merge", "--output", str(output), *map(str, paths)]
        # The exit code is also 1 for a result with violations, which is still written.
        process = subprocess.run(command, capture_output=True, text=True)
        if not output.exists() or output.stat().st_size == 0:
            raise RuntimeError(f"{executable} bench merge: {process.stderr}")
        merged: Result = json.loads(output.read_text())
        return merged
