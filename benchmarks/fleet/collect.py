"""Writes one machine's samples, results and logs to an output directory, within a size limit."""

import argparse
import json
import lzma
import shutil
import sys
from pathlib import Path

from results import OTHER_SHARDS, PERIOD_SECONDS, Event, Machine, Result, Window, merge_results

BENCH_INTERVAL_SECONDS = 0.5
MAX_SHARD_STATES = 8  # Per interval. Failures are kept for all shards.
MAX_LOG_BYTES = 4 << 20


def read_lines(path: Path) -> list[str]:
    """Omits a last line that is still being written. An absent file has no lines."""
    return path.read_text().split("\n")[:-1] if path.exists() else []


def read_result(path: Path, executable: str) -> Result | None:
    """Returns the result with intervals of PERIOD_SECONDS, still as an input of "bench merge"."""
    if not path.exists() or path.stat().st_size == 0:
        return None
    result: Result = json.loads(path.read_text())
    merged = merge_results(executable, [result], lambda unix: unix - unix % PERIOD_SECONDS)
    for interval in merged["series"]:
        interval["txn_per_s"] *= BENCH_INTERVAL_SECONDS / PERIOD_SECONDS
        states = interval.get("shards", [])
        states.sort(key=lambda state: (state["wait_s"], state["refusals"]), reverse=True)
        if len(states) > MAX_SHARD_STATES:
            wait_seconds = sum(state["wait_s"] for state in states[MAX_SHARD_STATES:])
            refusals = sum(state["refusals"] for state in states[MAX_SHARD_STATES:])
            states[MAX_SHARD_STATES:] = [
                {"shard": OTHER_SHARDS, "wait_s": wait_seconds, "refusals": refusals}
            ]
    result["series"] = merged["series"]
    return result


def read_machine(arguments: argparse.Namespace) -> Machine:
    state: Path = arguments.state_directory
    exit_codes, histories = read_lines(state / "job.exit"), read_lines(state / "history.out")
    return Machine(
        index=arguments.index,
        role=arguments.role,
        machine_count=arguments.machine_count,
        rate=arguments.rate,
        job_exit_code=int(exit_codes[0]) if exit_codes else None,
        windows=[
            Window(name=name, start=float(start), end=float(end))
            for name, start, end in map(str.split, read_lines(state / "windows.txt"))
        ],
        events=[
            Event(unix=float(unix), window_start=float(start), name=name)
            for unix, start, name in map(str.split, read_lines(state / "events.txt"))
        ],
        usage=[json.loads(line) for line in read_lines(state / "usage.jsonl")],
        metrics=[json.loads(line) for line in read_lines(state / "metrics.jsonl")],
        load=read_result(state / "load.json", arguments.executable),
        run=read_result(state / "run.json", arguments.executable),
        history=json.loads(histories[-1]) if histories else None,
    )


def compress_logs(state: Path, max_bytes: int) -> bytes:
    """Returns the longest ends of all logs that fit into max_bytes."""
    paths = sorted([*state.glob("*.log"), *state.glob("*.out")])
    logs = {path.name: path.read_bytes() for path in paths}
    length = MAX_LOG_BYTES
    while length > 0:
        parts = [
            f"==> {name}, {len(log)} bytes in all <==\n".encode() + log[-length:]
            for name, log in logs.items()
        ]
        compressed = lzma.compress(b"\n".join(parts), preset=2)
        if len(compressed) <= max_bytes:
            return compressed
        length //= 2
    return b""


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("state_directory", type=Path)
    parser.add_argument("output_directory", type=Path)
    for flag in ("--index", "--machine-count", "--rate", "--max-bytes"):
        parser.add_argument(flag, type=int, required=True)
    for flag in ("--role", "--executable"):
        parser.add_argument(flag, required=True)
    arguments = parser.parse_args()
    state: Path = arguments.state_directory
    if not state.is_dir():
        sys.exit(f"collect.py: {state} does not exist: collect before the step stop")
    output: Path = arguments.output_directory / f"machine-{arguments.index}"
    compressed = lzma.compress(json.dumps(read_machine(arguments), separators=(",", ":")).encode())
    shutil.rmtree(output, ignore_errors=True)
    output.mkdir(parents=True)
    (output / "machine.json.xz").write_bytes(compressed)
    free_bytes = arguments.max_bytes - len(compressed)
    if free_bytes < 0:
        sys.exit(f"collect.py: {output} has {len(compressed)} bytes, over {arguments.max_bytes}")
    profile = state / "cpu.pprof"
    if profile.exists() and profile.stat().st_size <= free_bytes:
        shutil.copy(profile, output)
        free_bytes -= profile.stat().st_size
    elif profile.exists():
        print(f"collect.py: {profile} is omitted: only {free_bytes} bytes are free")
    (output / "logs.txt.xz").write_bytes(compress_logs(state, free_bytes))


if __name__ == "__main__":
    main()
