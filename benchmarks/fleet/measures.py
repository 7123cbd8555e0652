"""Computes the report's figures for one window from the samples of some machines."""

import math
from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence

from results import Interval, Machine, MetricSample, Result, UsageSample, Window

CPU_STATES = ("user", "kernel", "iowait", "steal", "idle")


def divide(dividend: float, divisor: float) -> float:
    return dividend / divisor if divisor else math.nan


def get_quantile(values: Iterable[float], fraction: float) -> float:
    ordered = sorted(values)
    return ordered[math.ceil(fraction * len(ordered)) - 1] if ordered else math.nan


def is_in_window(sample: UsageSample | MetricSample, window: Window) -> bool:
    return window["start"] <= sample["unix"] - sample["seconds"] / 2 < window["end"]


def list_intervals(result: Result | None, window: Window) -> list[Interval]:
    series = result["series"] if result else []
    return [interval for interval in series if window["start"] <= interval["unix"] < window["end"]]


def sum_usage(machines: Iterable[Machine], window: Window) -> defaultdict[str, float]:
    """Returns the sums of the counters, with "seconds" for the sampled time of all machines."""
    sums: defaultdict[str, float] = defaultdict(float)
    for machine in machines:
        for sample in machine["usage"]:
            if is_in_window(sample, window):
                sums["seconds"] += sample["seconds"]
                for name, increase in sample["counters"].items():
                    sums[name] += increase
    return sums


def compute_stolen_cores(machine: Machine, window: Window) -> float:
    usage = sum_usage([machine], window)
    return divide(usage["steal"], usage["seconds"])


def iterate_metrics(machines: Iterable[Machine], window: Window) -> Iterator[MetricSample]:
    for machine in machines:
        yield from (sample for sample in machine["metrics"] if is_in_window(sample, window))


def sum_metrics(samples: Iterable[MetricSample]) -> defaultdict[str, defaultdict[str, float]]:
    """Returns the increases of the counters by name and label."""
    sums: defaultdict[str, defaultdict[str, float]] = defaultdict(lambda: defaultdict(float))
    for sample in samples:
        for key, increase in sample["counters"].items():
            name, label = key.split(":")
            sums[name][label] += increase
    return sums


def compute_recovery_seconds(intervals: Sequence[Interval], baseline: Interval) -> float:
    """Returns the time from the first interval until all remaining ones are healthy, or infinity.

    A healthy interval has no failure, at least 80% of the baseline's rate, and at most twice its p99.
    """
    seconds = math.inf
    for interval in reversed(intervals):
        is_slow = interval["p99_ms"] > 2 * baseline["p99_ms"]
        if is_slow or interval["failed"] or interval["txn_per_s"] < 0.8 * baseline["txn_per_s"]:
            break
        seconds = interval["unix"] - intervals[0]["unix"]
    return seconds
