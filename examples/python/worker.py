"""Enqueues or runs jobs whose payload is a JSON array of lines to print."""

import argparse
import json
import sys
from collections.abc import Callable

from gateway import Gateway
from jobqueue import Job, Lease, LeaseLostError, Queue

MAX_ATTEMPTS = 3
RETRY_DELAY_SECONDS = 0.1


def enqueue_jobs(queue: Queue) -> None:
    for line in sys.stdin.buffer:
        queue.enqueue_job(line.rstrip(b"\r\n"), max_attempts=MAX_ATTEMPTS)


def run_job(job: Job, send_heartbeat: Callable[[], None]) -> None:
    """The application's work. It must call send_heartbeat more often than the lease expires."""
    for line in json.loads(job.payload):
        print(line, flush=True)
        send_heartbeat()


def run_attempt(queue: Queue, lease: Lease) -> None:
    try:
        run_job(lease.job, lambda: queue.renew_lease(lease))
    except LeaseLostError:
        raise
    except Exception as error:
        print(f"attempt {lease.job.attempt} of job {lease.job.id.hex()} failed: {error!r}", file=sys.stderr)
        queue.retry_job(lease, RETRY_DELAY_SECONDS * lease.job.attempt)
    else:
        queue.complete_job(lease)


def run_jobs(queue: Queue) -> None:
    while True:
        lease = queue.wait_and_claim()
        try:
            run_attempt(queue, lease)
        except LeaseLostError:
            print(f"the lease of job {lease.job.id.hex()} was revoked", file=sys.stderr)


if __name__ == "__main__":
    commands = {"enqueue": enqueue_jobs, "run": run_jobs}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("command", choices=commands, help="enqueue reads one payload per line of standard input")
    parser.add_argument("prefix")
    parser.add_argument("tenant")
    parser.add_argument("endpoints", nargs="+", metavar="host:port")
    arguments = parser.parse_args()
    commands[arguments.command](Queue(Gateway(arguments.endpoints), arguments.prefix, arguments.tenant))
