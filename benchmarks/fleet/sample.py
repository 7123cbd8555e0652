"""Samples this machine every second and its nodes' metrics every 5 s, until it is killed.

It appends JSON lines to usage.jsonl and metrics.jsonl in the state directory. A sample has the
increase of each counter since the previous one, so a restart of a node needs no later treatment.
"""

import argparse
import http.client
import json
import os
import re
import shutil
import ssl
import time
import urllib.request
from collections.abc import Iterator
from concurrent.futures import FIRST_COMPLETED, ThreadPoolExecutor, wait
from pathlib import Path

from results import PERIOD_SECONDS, MetricSample, UsageSample

TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")
SECTOR_BYTES = 512
SCRAPE_TIMEOUT_SECONDS = 3
COUNTERS = re.compile(
    r"(loop_\w+|quorum_wait_\w+|leadership_transfers|requests|request_pressure|commits|overloads"
    r"|backlog_refusals|engine_\w+_stall_seconds|invariant_violations)_total"
    r"|write_latency_seconds_(sum|count)"
)
GAUGES = re.compile(r"loop_leaders|node_slowness|engine_disk_bytes|engine_compaction_debt_bytes")
METRIC_LINE = re.compile(r"^primakv_(\w+)(?:\{(.*)\})? (\S+)$", re.MULTILINE)
LABEL = re.compile(r'(?:group|loop|reason)="([^"]*)"')


def read_rows(path: str, prefix: str) -> list[list[str]]:
    lines = Path(path).read_text().splitlines()
    return [line.split()[1:] for line in lines if line.startswith(prefix)]


def read_machine_counters() -> dict[str, float]:
    """Returns times in seconds, which are summed over the cores for the CPU's states."""
    user, nice, system, idle, iowait, irq, softirq, steal = (
        int(ticks) / TICKS_PER_SECOND for ticks in read_rows("/proc/stat", "cpu ")[0][:8]
    )
    tcp = dict(zip(*read_rows("/proc/net/snmp", "Tcp:"), strict=True))
    disks = [
        [int(field) for field in (device.parent / "stat").read_text().split()]
        for device in Path("/sys/block").glob("*/device")
    ]
    counters = {
        "user": user + nice,
        "kernel": system + irq + softirq,
        "iowait": iowait,
        "steal": steal,
        "idle": idle,
        "segments": int(tcp["OutSegs"]),
        "retransmitted": int(tcp["RetransSegs"]),
        "read_mb": sum(disk[2] for disk in disks) * SECTOR_BYTES / 1e6,
        "written_mb": sum(disk[6] for disk in disks) * SECTOR_BYTES / 1e6,
        "disk_busy": max((disk[9] for disk in disks), default=0) / 1e3,
    }
    if Path("/proc/pressure/cpu").exists():
        total = read_rows("/proc/pressure/cpu", "some")[0][-1]
        counters["cpu_wait"] = int(total.removeprefix("total=")) / 1e6
    return counters


def read_process_seconds(state: Path) -> dict[str, float]:
    """Returns the CPU time of each running node or client by its process ID."""
    seconds = {}
    for path in [*state.glob("node-*.pid"), state / "client.pid"]:
        try:
            pid = int(path.read_text())
            fields = Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()
        except (OSError, ValueError):
            continue
        seconds[str(pid)] = (int(fields[11]) + int(fields[12])) / TICKS_PER_SECOND
    return seconds


def compute_increases(previous: dict[str, float], current: dict[str, float]) -> dict[str, float]:
    """Omits unchanged counters, and updates previous. A counter that has fallen was reset."""
    increases = {}
    for name, value in current.items():
        earlier = previous.get(name, 0)
        increase = value - earlier if value >= earlier else value
        if increase:
            increases[name] = float(f"{increase:.4g}")
    previous.update(current)
    return increases


def iterate_periods(period_seconds: int) -> Iterator[float]:
    while True:
        time.sleep(period_seconds - time.time() % period_seconds)
        yield time.time()


def append_sample(path: Path, sample: UsageSample | MetricSample) -> None:
    with path.open("a") as file:
        file.write(json.dumps(sample, separators=(",", ":")) + "\n")


def sample_usage(state: Path) -> None:
    previous_time, previous = time.time(), read_machine_counters()
    process_seconds: dict[str, float] = {}
    for now in iterate_periods(1):
        current = read_machine_counters()
        # The kernel's iowait may fall, which is not a reset.
        current["iowait"] = max(current["iowait"], previous["iowait"])
        counters = compute_increases(previous, current)
        process_increases = compute_increases(process_seconds, read_process_seconds(state))
        counters["process"] = round(sum(process_increases.values()), 2)
        sample = UsageSample(
            unix=round(now, 2),
            seconds=round(now - previous_time, 2),
            counters=counters,
            free_gb=round(shutil.disk_usage(state).free / 1e9, 1),
        )
        append_sample(state / "usage.jsonl", sample)
        previous_time = now


def parse_metrics(text: str, names: re.Pattern[str]) -> dict[str, float]:
    """Returns values by "NAME:LABEL", with a group, loop or reason. It sums over other labels."""
    values: dict[str, float] = {}
    for name, labels, value in METRIC_LINE.findall(text):
        if names.fullmatch(name):
            key = f"{name.removesuffix('_total')}:{''.join(LABEL.findall(labels))}"
            values[key] = values.get(key, 0) + float(value)
    return values


def create_opener() -> urllib.request.OpenerDirector:
    context = None
    directory = os.environ.get("PRIMAKV_CERT_DIR")
    if directory:
        context = ssl.create_default_context(cafile=f"{directory}/ca.crt")
        context.load_cert_chain(f"{directory}/admin.crt", f"{directory}/admin.key")
    no_proxy = urllib.request.ProxyHandler({})
    return urllib.request.build_opener(no_proxy, urllib.request.HTTPSHandler(context=context))


def sample_metrics(state: Path, base_url: str) -> None:
    opener = create_opener()
    counters_by_pid: dict[str, dict[str, float]] = {}
    times_by_pid: dict[str, float] = {}

    def scrape_node(pid_path: Path) -> MetricSample | None:
        port = int(pid_path.stem.removeprefix("node-"))
        try:
            pid, started_at = pid_path.read_text(), pid_path.stat().st_mtime
            url = f"{base_url}:{port}/metrics"
            with opener.open(url, timeout=SCRAPE_TIMEOUT_SECONDS) as response:
                text = response.read().decode()
        except (OSError, http.client.HTTPException) as error:
            print(f"{time.time():.0f} node {port}: {error}", flush=True)
            return None
        now, previous_time = time.time(), times_by_pid.get(pid, started_at)
        times_by_pid[pid] = now
        previous = counters_by_pid.setdefault(pid, {})
        gauges = parse_metrics(text, GAUGES)
        return MetricSample(
            unix=round(now, 1),
            seconds=round(now - previous_time, 2),
            port=port,
            counters=compute_increases(previous, parse_metrics(text, COUNTERS)),
            gauges={key: float(f"{value:.3g}") for key, value in gauges.items() if value},
        )

    with ThreadPoolExecutor() as executor:
        for _ in iterate_periods(PERIOD_SECONDS):
            for sample in executor.map(scrape_node, sorted(state.glob("node-*.pid"))):
                if sample:
                    append_sample(state / "metrics.jsonl", sample)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("state_directory", type=Path)
    parser.add_argument("base_url", help="the scheme and host of this machine's nodes")
    arguments = parser.parse_args()
    executor = ThreadPoolExecutor()
    samplers = [
        executor.submit(sample_usage, arguments.state_directory),
        executor.submit(sample_metrics, arguments.state_directory, arguments.base_url),
    ]
    # A sampler returns only by an exception. sys.exit would wait for the other one.
    for sampler in wait(samplers, return_when=FIRST_COMPLETED).done:
        print(repr(sampler.exception()), flush=True)
    os._exit(1)


if __name__ == "__main__":
    main()
