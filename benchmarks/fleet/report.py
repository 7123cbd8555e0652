"""Prints where the time of a fleet run went, as Markdown. It exits with 1 if a check has failed.

Failed transactions fail a check only at the end of a window. They count in the window in which
they end, which can be the one after their fault.
"""

import argparse
import json
import lzma
import math
import sys
from collections import Counter
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from pathlib import Path

from measures import (
    CPU_STATES,
    compute_recovery_seconds,
    compute_stolen_cores,
    divide,
    get_quantile,
    iterate_metrics,
    list_intervals,
    sum_metrics,
    sum_usage,
)
from results import OTHER_SHARDS, PERIOD_SECONDS, Interval, Machine, Result, Window, merge_results

MAX_STOLEN_CORES = 2  # A generator that loses more in a window is reported separately.
CHECKED_SECONDS = 10  # At the end of each window without an external fault.
MIN_RATE_FRACTION = 0.9
Column = dict[str, str]  # The cells of one phase by the name of their row.


@dataclass
class Fleet:
    servers: list[Machine]
    generators: list[Machine]
    checker: Machine
    executable: str

    def list_machines(self) -> list[Machine]:
        return [*self.servers, *self.generators, self.checker]

    def list_results(self) -> list[Result]:
        return [machine["run"] for machine in self.generators if machine["run"]]

    def merge_window(self, generators: Iterable[Machine], window: Window) -> Interval | None:
        """Returns the whole window as one interval, or None without a result in it."""
        results: list[Result] = []
        for machine in generators:
            result = machine["run"]
            if result:
                results.append(result.copy())
                results[-1]["series"] = list_intervals(result, window)
        if not any(result["series"] for result in results):
            return None
        interval = merge_results(self.executable, results, lambda _: window["start"])["series"][0]
        interval["txn_per_s"] *= PERIOD_SECONDS / (window["end"] - window["start"])
        return interval


def read_fleet(directory: Path, executable: str) -> Fleet:
    paths = directory.rglob("machine.json.xz")
    machines: list[Machine] = [json.loads(lzma.decompress(path.read_bytes())) for path in paths]
    machines.sort(key=lambda machine: machine["index"])
    indexes = [machine["index"] for machine in machines]
    if not machines or indexes != list(range(machines[0]["machine_count"])):
        sys.exit(f"report.py: {directory} has the machines {indexes}, expected each one once")
    servers = [machine for machine in machines if machine["role"] == "server"]
    return Fleet(servers, machines[len(servers) : -1], machines[-1], executable)


def format_quantiles(values: Sequence[float]) -> str:
    quantiles = (get_quantile(values, fraction) for fraction in (0.5, 0.9, 1))
    return ", ".join("never" if math.isinf(value) else f"{value:.0f}" for value in quantiles)


def format_counts(counts: Iterable[tuple[str, float]]) -> str:
    return ", ".join(f"{name} {count:,.0f}" for name, count in counts) or "0"


def describe_usage(machines: Sequence[Machine], window: Window, txn_count: float) -> Column:
    usage, role = sum_usage(machines, window), f"{machines[0]['role']}s"
    core_seconds = sum(usage[state] for state in CPU_STATES)
    shares = ", ".join(f"{divide(100 * usage[state], core_seconds):.0f}" for state in CPU_STATES)
    stolen_cores = max(compute_stolen_cores(machine, window) for machine in machines)
    process_us = divide(1e6 * usage["process"], txn_count)
    machine_us = divide(1e6 * (usage["user"] + usage["kernel"]), txn_count)

    def get_rate(name: str) -> float:
        return divide(usage[name], usage["seconds"])

    return {
        f"{role}: computing, kernel and sending, disk wait, stolen, idle, %": shares,
        f"{role}: most cores stolen from one": f"{stolen_cores:.1f}",
        f"{role}: a runnable thread had no CPU": f"{get_rate('cpu_wait'):.0%}",
        f"{role}: µs per txn in the processes; machines": f"{process_us:.0f}; {machine_us:.0f}",
        f"{role}: TCP segments per txn; retransmitted": (
            f"{divide(usage['segments'], txn_count):.1f}; "
            f"{divide(usage['retransmitted'], usage['segments']):.2%}"
        ),
        f"{role}: disk busy; MB/s written; read": (
            f"{get_rate('disk_busy'):.0%}; {get_rate('written_mb'):.0f}; {get_rate('read_mb'):.0f}"
        ),
    }


def describe_waits(servers: Sequence[Machine], window: Window, txn_count: float) -> Column:
    metrics = sum_metrics(iterate_metrics(servers, window))

    def get_total(name: str) -> float:
        return sum(metrics[name].values())

    def format_milliseconds(seconds_name: str, count_name: str) -> str:
        return f"{divide(1e3 * get_total(seconds_name), get_total(count_name)):.1f}"

    return {
        "requests per txn": f"{divide(get_total('requests'), txn_count):.1f}",
        "mean wait, ms: a batch for its loop; a request in the backlog": (
            f"{format_milliseconds('loop_queue_delay_seconds', 'loop_batches')}; "
            f"{format_milliseconds('loop_backlog_delay_seconds', 'loop_requests')}"
        ),
        "mean wait, ms: an entry for its quorum; a whole write at its leader": (
            f"{format_milliseconds('quorum_wait_seconds', 'quorum_wait_samples')}; "
            f"{format_milliseconds('write_latency_seconds_sum', 'write_latency_seconds_count')}"
        ),
        "stalls of all nodes, s: flush; compaction": (
            f"{get_total('engine_flush_stall_seconds'):.1f}; "
            f"{get_total('engine_compaction_stall_seconds'):.1f}"
        ),
        "refused by nodes: full queue; full backlog": (
            f"{get_total('overloads'):,.0f}; {get_total('backlog_refusals'):,.0f}"
        ),
        "leadership transfers": format_counts(sorted(metrics["leadership_transfers"].items())),
    }


def describe_machines(fleet: Fleet, window: Window, txn_count: float) -> Column:
    return (
        describe_usage(fleet.servers, window, txn_count)
        | describe_usage(fleet.generators, window, txn_count)
        | describe_waits(fleet.servers, window, txn_count)
    )


def list_slowest_parts(servers: Sequence[Machine], window: Window) -> list[str]:
    """Names the shards with the slowest writes and the busiest loops, with the possible reasons."""
    shards: list[tuple[float, str]] = []
    loops: list[tuple[float, str]] = []
    for machine in servers:
        samples = list(iterate_metrics([machine], window))
        metrics = sum_metrics(samples)
        slowness = max((sample["gauges"].get("node_slowness:", 0) for sample in samples), default=0)
        stolen_cores = compute_stolen_cores(machine, window)
        host = f"server {machine['index']} ({stolen_cores:.1f} cores stolen, slowness {slowness})"
        for shard, count in metrics["write_latency_seconds_count"].items():
            seconds = metrics["write_latency_seconds_sum"][shard] / count
            shards.append(
                (seconds, f"shard {shard}, {1e3 * seconds:.1f} ms for {count:,.0f} on {host}")
            )
        peaks: dict[tuple[int, str], tuple[float, float]] = {}
        for sample in samples:
            for loop, seconds in sum_metrics([sample])["loop_busy_seconds"].items():
                peak = seconds / sample["seconds"], sample["gauges"].get(f"loop_leaders:{loop}", 0)
                peaks[sample["port"], loop] = max(peak, peaks.get((sample["port"], loop), peak))
        for (port, loop), (share, leader_count) in peaks.items():
            loops.append(
                (share, f"{share:.0%} with {leader_count:.0f} leaders, {port}/{loop} on {host}")
            )
    return [
        f"{title}: {'; '.join(text for _, text in sorted(parts, reverse=True)[:3]) or 'no data'}"
        for title, parts in (("slowest writes", shards), ("busiest loops in one sample", loops))
    ]


def describe_load(fleet: Fleet, disk_mb_per_second: float) -> tuple[Column, list[str]]:
    loads = [(machine, machine["load"]) for machine in fleet.generators if machine["load"]]
    results = [result for _, result in loads]
    start = min(result["start_unix"] for result in results)
    ends = [result["start_unix"] + result["duration_s"] - start for result in results]
    window = Window(name="load", start=start, end=start + get_quantile(ends, 0.9))
    merged = merge_results(fleet.executable, results, lambda unix: unix)
    # A generator's transactions up to the 90% are estimated from its mean rate.
    txn_count = sum(
        result["acknowledged"] * min(1, (window["end"] - start) / end)
        for result, end in zip(results, ends, strict=True)
    )
    after_load = Window(name="", start=start + max(ends), end=start + max(ends) + PERIOD_SECONDS)
    disk_bytes = sum(
        sample["gauges"].get("engine_disk_bytes:", 0)
        for sample in iterate_metrics(fleet.servers, after_load)
    )
    limit_seconds = disk_bytes / len(fleet.servers) / 1e6 / disk_mb_per_second
    column = {
        "duration; limit, s": f"{max(ends):.0f}; {limit_seconds:.1f}",
        "txn/s": f"{divide(merged['acknowledged'], max(ends)):,.0f}",
        "p50; p99, ms": f"{merged['p50_ms']:.0f}; {merged['p99_ms']:.0f}",
        "failed": f"{merged['failed']:,}",
        "half, 90% and all generators finished or recovered, s": format_quantiles(ends),
    }
    last_loads = sorted(zip(ends, loads, strict=True), key=lambda pair: -pair[0])[:3]
    last_generators = "; ".join(
        f"{machine['index']} after {end:.0f} s, with {result.get('keys_written', 0):,} keys and "
        f"{compute_stolen_cores(machine, window):.1f} cores stolen"
        for end, (machine, result) in last_loads
    )
    notes = [f"last generators: {last_generators}", *list_slowest_parts(fleet.servers, window)]
    return column | describe_machines(fleet, window, txn_count), notes


def list_failures(interval: Interval) -> list[str]:
    """Returns a line for each cause, and for the waits in the clients' admission queues."""
    by_cause: dict[str, Counter[str]] = {}
    for failure in interval.get("failures", []):
        shard = f"shard {failure['shard']}:"
        by_cause.setdefault(failure["cause"], Counter())[shard] += failure["count"]
    lines = [
        f"**{shards.total():,} failed by `{cause}`** on {len(shards)} shards: "
        + format_counts(shards.most_common(8))
        for cause, shards in by_cause.items()
    ]
    states = [state for state in interval.get("shards", []) if state["shard"] != OTHER_SHARDS]
    waits = [
        f"shard {state['shard']}: {state['wait_s']:,.1f} s and {state['refusals']:,} refusals"
        for state in sorted(states, key=lambda state: -state["wait_s"])[:3]
        if state["wait_s"] or state["refusals"]
    ]
    return lines + ([f"longest waits for admission: {'; '.join(waits)}"] if waits else [])


def list_event_times(fleet: Fleet, window: Window, name: str) -> dict[int, float]:
    """Returns the seconds since the window's start by the machine's index."""
    return {
        machine["index"]: event["unix"] - window["start"]
        for machine in fleet.list_machines()
        for event in machine["events"]
        if event["window_start"] == window["start"] and event["name"] == name
    }


def describe_window(
    fleet: Fleet, window: Window, baselines: dict[int, Interval], limit_us: float
) -> tuple[Column, list[str]]:
    seconds, machines = window["end"] - window["start"], fleet.list_machines()
    interval = fleet.merge_window(fleet.generators, window)
    if interval is None:
        return describe_machines(fleet, window, 0), list_slowest_parts(fleet.servers, window)
    txn_count = interval["txn_per_s"] * seconds
    stolen = {
        machine["index"]: compute_stolen_cores(machine, window) for machine in fleet.generators
    }
    healthy = [
        machine for machine in fleet.generators if stolen[machine["index"]] < MAX_STOLEN_CORES
    ]
    healthy_interval = fleet.merge_window(healthy, window)
    recoveries = {
        index: compute_recovery_seconds(list_intervals(machines[index]["run"], window), baseline)
        for index, baseline in baselines.items()
    }
    injected, ready = (list_event_times(fleet, window, name) for name in ("injected", "ready"))
    ready_times = {index: ready.get(index, math.inf) for index in injected}
    usage = sum_usage(fleet.servers, window)
    core_count = divide(sum(usage[state] for state in CPU_STATES), seconds)
    admission_seconds = sum(state["wait_s"] for state in interval.get("shards", []))
    column = {
        "duration; limit, s": f"{seconds:.0f}; {divide(txn_count * limit_us / 1e6, core_count):.1f}",
        "txn/s": f"{interval['txn_per_s']:,.0f}",
        "p50; p99, ms": f"{interval['p50_ms']:.0f}; {interval['p99_ms']:.0f}",
        "failed": f"{interval['failed']:,}",
        f"generators that lost under {MAX_STOLEN_CORES} cores; their p99, ms; failed": (
            f"{len(healthy)}; {healthy_interval['p99_ms']:.0f}; {healthy_interval['failed']:,}"
            if healthy_interval
            else "0"
        ),
        "half, 90% and all generators finished or recovered, s": format_quantiles(
            list(recoveries.values())
        ),
        "half, 90% and all faulted machines ready, s": (
            format_quantiles(list(ready_times.values())) if injected else ""
        ),
        "nodes' CPU time over the limit": f"{divide(1e6 * usage['process'], txn_count * limit_us):.1f}",
        "mean wait, ms: a txn for admission": f"{divide(1e3 * admission_seconds, txn_count):.1f}",
    }
    notes = list_failures(interval)
    for title, times in (
        ("generators to recover", recoveries),
        ("machines to be ready", ready_times),
    ):
        last_indexes = sorted(times, key=times.__getitem__, reverse=True)[:3]
        parts = [
            f"{index} after {times[index]:.0f} s, with "
            f"{compute_stolen_cores(machines[index], window):.1f} cores stolen"
            for index in last_indexes
            if times[index] > 0
        ]
        if parts:
            notes.append(f"last {title}: {'; '.join(parts)}".replace("after inf s", "never"))
    notes += list_slowest_parts(fleet.servers, window)
    return column | describe_machines(fleet, window, txn_count), notes


def list_degraded_generators(fleet: Fleet, window: Window) -> list[int]:
    """Returns those with enough CPU that have failures or too low a rate at the window's end."""
    start = max(window["start"], window["end"] - CHECKED_SECONDS)
    end_window = Window(name=window["name"], start=start, end=window["end"])
    indexes = []
    for machine in fleet.generators:
        intervals = list_intervals(machine["run"], end_window)
        rate = divide(sum(interval["txn_per_s"] for interval in intervals), len(intervals))
        has_rate = rate >= MIN_RATE_FRACTION * machine["rate"] / len(fleet.generators)
        is_degraded = not has_rate or any(interval["failed"] for interval in intervals)
        if is_degraded and compute_stolen_cores(machine, end_window) < MAX_STOLEN_CORES:
            indexes.append(machine["index"])
    return indexes


def list_problems(fleet: Fleet) -> list[str]:
    problems = []
    windows, history = fleet.checker["windows"], fleet.checker["history"]
    for machine in fleet.list_machines():
        name = f"{machine['role']} {machine['index']}"
        if machine["job_exit_code"] != 0:
            problems.append(f"{name}: its job has the exit code {machine['job_exit_code']}")
        if machine["windows"] != windows:
            problems.append(f"{name}: its schedule differs from the checker's")
        if sum_metrics(machine["metrics"])["invariant_violations"]:
            problems.append(f"{name}: an invariant was violated")
    for machine in fleet.generators:
        name, run = f"generator {machine['index']}", machine["run"]
        for step, result in (("load", machine["load"]), ("run", run)):
            if result is None:
                problems.append(f"{name}: no result of the {step}")
            elif result["violations"] or result["locks_left"]:
                counts = f"{result['violations']} violations, {result['locks_left']} locks left"
                problems.append(f"{name}: the {step} has {counts}")
        delay = run["start_unix"] - windows[0]["start"] if run and windows else 0
        if delay > 1:
            problems.append(f"{name}: it started {delay:.0f} s late, expected a later START_UNIX")
    if history is None or history["violations"] or history["locks_left"]:
        problems.append(f"the history is {history}, expected one without violations and locks")
    for window in windows:
        name = window["name"]
        is_measured_only = name in ("healthy", "recovery") or name.startswith("external_")
        expected_count = len(fleet.servers) if name in ("crash_all", "rolling_restart") else 1
        count = len(list_event_times(fleet, window, "injected"))
        if not is_measured_only and count != expected_count:
            problems.append(f"{name}: it affected {count} machines, expected {expected_count}")
        degraded = [] if name.startswith("external_") else list_degraded_generators(fleet, window)
        if degraded:
            problems.append(f"{name}: generators {degraded} end it with failures or below the rate")
    return problems


def print_table(phases: dict[str, tuple[Column, list[str]]]) -> None:
    columns = [column for column, _ in phases.values()]
    rows = dict.fromkeys(row for column in sorted(columns, key=len, reverse=True) for row in column)
    print(f"| | {' | '.join(phases)} |\n|{' --- |' * (len(phases) + 1)}")
    for row in rows:
        print(f"| {row} | {' | '.join(column.get(row, '') for column in columns)} |")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="holds every machine's output at any depth")
    parser.add_argument("--executable", default="bin/primakv")
    # Both defaults were measured on the fleet of journal/fleet-before-the-merge.md.
    parser.add_argument("--limit-us", type=float, default=43, help="least server CPU time per txn")
    parser.add_argument("--disk-mb-per-second", type=float, default=269, help="a disk's write rate")
    parser.add_argument("--output", type=Path, help="file for the merged result, for plot.sh")
    arguments = parser.parse_args()
    fleet = read_fleet(arguments.directory, arguments.executable)

    phases = {}
    if any(machine["load"] for machine in fleet.generators):
        phases["load"] = describe_load(fleet, arguments.disk_mb_per_second)
    windows, results = fleet.checker["windows"], fleet.list_results()
    if windows:
        baselines = {}
        for machine in fleet.generators:
            baseline = fleet.merge_window([machine], windows[0])
            if baseline:
                baselines[machine["index"]] = baseline
        start = min((result["series"][0]["unix"] for result in results), default=math.inf)
        warmup = Window(name="warm-up", start=start, end=windows[0]["start"])
        for window in [warmup, *windows] if start < warmup["end"] else windows:
            title = f"{window['name']} at {window['start'] - windows[0]['start']:.0f} s"
            phases[title] = describe_window(fleet, window, baselines, arguments.limit_us)

    print(f"{len(fleet.servers)} servers and {len(fleet.generators)} generators.\n")
    print_table(phases)
    print(
        f"\nThe load's limit is the time to write a server's data once at "
        f"{arguments.disk_mb_per_second:.0f} MB/s, and its shares end at the 90%. A window's limit is "
        f"the time in which all server cores run its transactions at {arguments.limit_us:.0f} µs each. "
        f"A generator has recovered once every {PERIOD_SECONDS} s have no failure, 80% of the rate "
        "and at most twice the p99 of the first window. Shard 0 is the oracle, the queue of all new "
        "transactions, or unknown."
    )
    for title, (_, notes) in phases.items():
        print(f"\n**{title}**\n", *(f"- {note}" for note in notes), sep="\n")
    free_gb = min(sample["free_gb"] for machine in fleet.servers for sample in machine["usage"])
    failed_count = sum(interval["failed"] for result in results for interval in result["series"])
    print(f"\nFailed from the warm-up to the last transaction: {failed_count:,}.")
    print(f"Least free disk space of a server: {free_gb} GB.")
    print(f"History: `{json.dumps(fleet.checker['history'])}`")
    if arguments.output:
        arguments.output.write_text(json.dumps(merge_results(fleet.executable, results, float)))
    problems = list_problems(fleet)
    print("\nFailed checks:\n" if problems else "\nAll checks passed.")
    for problem in problems:
        print(f"- {problem}")
    sys.exit(1 if problems else 0)


if __name__ == "__main__":
    main()
