"""One tenant of a queue of the Go package jobqueue. internal/queue/layout specifies the layout.

Times are Unix nanoseconds, and 0 means none.
"""

import base64
import contextlib
import os
import random
import re
import struct
import threading
import time
from collections.abc import Callable
from dataclasses import dataclass, replace
from functools import partial

from gateway import Gateway, GatewayError, Message, OutcomeUnknownError, encode_base64
from passed import PassedEntries
from periodic import PeriodicRead

READY, RUNNING, FINISHED, DEAD = 1, 2, 3, 4
STATE_LETTERS = {READY: b"r", RUNNING: b"x", FINISHED: b"f", DEAD: b"d"}
JOB_VERSION, EXTENDED_JOB_VERSION, LEASE_VERSION = 1, 2, 2
JOB_HEADER = struct.Struct(">BBIIQQQI")
ID_SIZE = 16
GUESS_PAUSE_SECONDS = 60  # After a shard was unavailable, claims follow only watches, which do not fire there.
PASSED_HEAD_POLL_MS = 250
READY_SUFFIX_SIZES = (24, 32)  # Without and with SEQUENCE.
SHARED_PARTITION_COUNT = 1024
PARTITION_REFRESH_SECONDS = 10
MAX_PARTITION_COUNT = 10_000
EXTRA_WATCH_COUNT = 32  # The partitions above the known ones that a worker watches while the stored count is unreadable.
MAX_WAIT_SIZE = 16 << 20  # Below the size limit of a request.
MAX_UNSIZED_PAYLOAD_SIZE = 4096
MAX_VALUE_SIZE = 1 << 20
LEASE_EXPIRY, LEASE_TOKEN = slice(5, 13), slice(13, 21)  # The fields of a stored lease.
REVOCATIONS_HEADER, TOKEN_SIZE = b"\x01", 8
DISCOVERED_MARKERS = (2, 1 << 32 | 2)  # Layout version 2, once the migration has stored the partition counts.
REPEAT_DELAY_SECONDS = 0.5


class LeaseLostError(Exception):
    """The lease was revoked or has ended, or has expired during an outage. Only in an outage may the call have taken effect."""


@dataclass(frozen=True)
class Job:
    id: bytes
    state: int
    attempt: int
    max_attempts: int
    ready_at: int
    deadline: int
    ended_at: int
    tenant: bytes
    payload: bytes
    uncounted_claims: int = 0

    def can_run_at(self, claim_time: int) -> bool:
        return not self.is_overdue_at(claim_time) and (not self.max_attempts or self.attempt < self.max_attempts)

    def is_overdue_at(self, now: int) -> bool:
        return 0 < self.deadline < now

    def is_expired_by_revocation_of(self, claimed: "Job") -> bool:
        """Recognizes what the maintenance of an earlier version, which writes no revocation list, makes of claimed in its last attempt.

        A failed attempt ends with a new ready_at, and a release changes attempt or max_attempts.
        The claim must have committed, or the same record may be the result of another worker's attempt.
        """
        return self == replace(claimed, state=DEAD, ended_at=self.ended_at)

    def uncount_attempt(self) -> "Job":
        """Keeps the fencing token, attempt + uncounted_claims. A record without space for the latter gets a further attempt."""
        uncounted = replace(self, attempt=self.attempt - 1, uncounted_claims=self.uncounted_claims + 1)
        return uncounted if len(encode_job(uncounted)) <= MAX_VALUE_SIZE else replace(self, max_attempts=self.max_attempts and self.max_attempts + 1)


@dataclass
class Lease:
    job: Job
    expiry: int
    token: bytes
    partition: int  # That of the claimed entry. The job's counters and its next ready entry use it too.
    entry_key: bytes  # That of the claimed entry, which a release restores.


def requeue_or_expire(job: Job, claim_time: int, now: int) -> Job:
    return replace(job, state=READY, ended_at=0) if job.can_run_at(claim_time) else replace(job, state=DEAD, ended_at=now)


def encode_job(job: Job) -> bytes:
    version, extension = (EXTENDED_JOB_VERSION, job.uncounted_claims.to_bytes(4, "big")) if job.uncounted_claims else (JOB_VERSION, b"")
    header = JOB_HEADER.pack(
        version, job.state, job.attempt, job.max_attempts, job.ready_at, job.deadline, job.ended_at, len(job.tenant)
    )
    return header + extension + job.tenant + job.payload


def decode_job(job_id: bytes, value: bytes) -> Job | None:
    """Returns None if value is malformed or of an unknown version."""
    if len(value) < JOB_HEADER.size:
        return None
    version, state, attempt, max_attempts, ready_at, deadline, ended_at, tenant_size = JOB_HEADER.unpack_from(value)
    body_offset = JOB_HEADER.size + (4 if version == EXTENDED_JOB_VERSION else 0)
    extension, body = value[JOB_HEADER.size : body_offset], value[body_offset:]
    if version not in (JOB_VERSION, EXTENDED_JOB_VERSION) or state not in STATE_LETTERS or tenant_size > len(body):
        return None
    tenant, payload, uncounted_claims = body[:tenant_size], body[tenant_size:], int.from_bytes(extension, "big")
    return Job(job_id, state, attempt, max_attempts, ready_at, deadline, ended_at, tenant, payload, uncounted_claims)


def encode_lease(lease: Lease) -> bytes:
    return struct.pack(">BIQ", LEASE_VERSION, lease.job.attempt + lease.job.uncounted_claims, lease.expiry) + lease.token + lease.job.tenant


def decode_values(read: Message) -> list[bytes]:
    """Returns the values of a Read response, with b"" for an absent key."""
    return [base64.b64decode(entry.get("valueBytes", "")) for entry in read["entries"]]


def clamp_time(nanoseconds: int) -> int:
    """Returns 0 for 0, and otherwise the nearest time that Go can represent."""
    return nanoseconds and min(max(nanoseconds, 1), 2**63 - 1)


def encode_time(nanoseconds: int) -> bytes:
    return nanoseconds.to_bytes(8, "big")


def select_partition(job_id: bytes, partition_count: int) -> int:
    return int.from_bytes(job_id[-4:], "big") % partition_count


def build_put(key: bytes, value: bytes, **condition: object) -> Message:
    return {"keyBytes": encode_base64(key), "putBytes": encode_base64(value), **condition}


def build_delete(key: bytes, **condition: object) -> Message:
    return {"keyBytes": encode_base64(key), "delete": True, **condition}


def is_temporary(error: GatewayError) -> bool:
    """Returns whether a new transaction may succeed: after a full disk, or an outcome that has expired or is lost."""
    return error.is_disk_full or error.code == "out_of_range"


def pause_or_raise(error: GatewayError) -> None:
    if not is_temporary(error):
        raise error
    time.sleep(REPEAT_DELAY_SECONDS)


class Queue:
    """Each thread needs its own.

    The known partition count only tells where to look for jobs. No write depends on it, since a restore or a recovery can lower the stored one.
    """

    def __init__(self, gateway: Gateway, prefix: str, tenant: str, lease_seconds: float = 30) -> None:
        if not tenant or set("{}") & set(prefix + tenant):
            raise ValueError(f"prefix is {prefix!r} and tenant is {tenant!r}, expected no braces and a non-empty tenant")
        self._gateway = gateway
        self._prefix = prefix.encode()
        self._tenant = tenant.encode()
        self._lease_duration = int(lease_seconds * 1e9)
        self._partition_count = 1
        self._partition_count_lock = threading.Lock()
        count_gateway, discovery_gateway = Gateway(gateway.endpoints), Gateway(gateway.endpoints)
        self._count_read = PeriodicRead(lambda: self._read_partition_count(count_gateway), PARTITION_REFRESH_SECONDS)
        self._discovery = PeriodicRead(
            lambda: discovery_gateway.run_transaction(lambda txn: self._scan_counters(discovery_gateway, txn)), PARTITION_REFRESH_SECONDS / 2
        )
        self._is_migrated = False  # The stored count includes the partitions of the first version.
        self._guess_time = time.monotonic()
        self._sequence = 0
        self._next_watched_partition = 0
        self._unavailable_keys: list[bytes] = []  # Those of the latest passed job, until their shards answer.
        self._passed_entries = PassedEntries(gateway)
        self._resume_keys: dict[int, bytes] = {}  # By partition: the successor of its last passed entry.

    def enqueue_job(self, payload: bytes, ready_at: int = 0, deadline: int = 0, max_attempts: int = 0) -> Job:
        """Stores a ready job with a random ID in partition 0, which every count covers, and returns it."""
        job = Job(os.urandom(ID_SIZE), READY, 0, max_attempts, clamp_time(ready_at) or time.time_ns(), clamp_time(deadline), 0, self._tenant, payload)
        record = build_put(self._encode_job_key(job.id), encode_job(job), expectAbsent=True)
        self._gateway.commit_writes([record, *self._build_insertion(READY, job.ready_at, job.id, 0, len(payload))])
        return job

    def wait_and_claim(self) -> Lease:
        """Blocks on a watch of all partitions until it has claimed a job, and returns a lease of which at least half remains.

        A claim that it commits but does not return is no attempt: it is undone in the background while the process runs.
        """
        self._refresh_partition_count()
        partition = random.randrange(self._partition_count) if time.monotonic() >= self._guess_time else self._wait_for_job()
        duration = self._lease_duration
        while True:
            lease = self._gateway.run_transaction(partial(self._claim_job, partition=partition, duration=duration))
            while lease and lease.expiry - time.time_ns() < self._lease_duration // 2:
                duration *= 2  # Otherwise no lease would be returned while every commit is slow.
                lease = self._renew_or_release(lease, duration)
            if lease:
                return lease
            partition = self._wait_for_job()

    def renew_lease(self, lease: Lease, duration: int | None = None) -> None:
        """Sends a heartbeat and updates lease.expiry, or raises LeaseLostError."""
        job_id, renewed = lease.job.id, replace(lease, expiry=time.time_ns() + (duration or self._lease_duration))
        lease_key = self._encode_lease_key(job_id)
        mutations = [
            build_put(lease_key, encode_lease(renewed), expectedBytes=encode_base64(encode_lease(lease))),
            build_delete(self._encode_entry_key(RUNNING, lease.expiry, job_id, lease.partition)),
            self._build_entry(RUNNING, renewed.expiry, job_id, lease.partition),
        ]
        while not self._commit_under_lease(lease, RUNNING, mutations, lease_key):
            pass
        lease.expiry = renewed.expiry

    def complete_job(self, lease: Lease) -> None:
        """Makes the job finished, or raises LeaseLostError."""
        self._end_attempt(lease, lambda job: replace(job, state=FINISHED, ended_at=time.time_ns()))

    def retry_job(self, lease: Lease, delay_seconds: float) -> None:
        """Makes the job ready after delay_seconds, or dead if it cannot run then, or raises LeaseLostError."""
        now = time.time_ns()
        ready_at = clamp_time(now + int(delay_seconds * 1e9))
        # A dead job gets ready_at too, which applies if the release of an earlier claim revives it.
        self._end_attempt(lease, lambda job: requeue_or_expire(replace(job, ready_at=ready_at), ready_at, now))

    def _refresh_partition_count(self) -> None:
        if self._count_read.start_if_due():
            self._discover_partitions()
            self._check_outage()
        if self._passed_entries.poll_recovery():
            self._resume_keys = {}

    def _read_partition_count(self, gateway: Gateway) -> bool:
        """Raises the partition count, and returns False if the stored one is locked or unavailable."""
        keys = [encode_base64(self._prefix + suffix) for suffix in (b"{p}" + self._tenant, b"v{p}")]
        read = gateway.run_transaction(lambda txn: gateway.try_call("Read", {"txn": txn, "keysBytes": keys, "format": "INTEGER"}))
        if read:
            count, marker = (int(entry.get("integer", 0)) for entry in read["entries"])
            self._raise_partition_count(count)
            self._is_migrated = marker in DISCOVERED_MARKERS
        return bool(read)

    def _raise_partition_count(self, count: int) -> None:
        with self._partition_count_lock:
            self._partition_count = max(self._partition_count, count)

    def _check_outage(self) -> None:
        """Lets claims return to the entries that were reserved when a later one was passed, and after an outage to the passed ones."""
        self._resume_keys = {}
        if self._unavailable_keys and self._gateway.probe_keys(self._unavailable_keys):
            self._unavailable_keys = []
        if not self._unavailable_keys:
            self._passed_entries.clear_entries()

    def _pass_entry(self, partition: int, entry_key: bytes, unavailable_keys: list[bytes]) -> None:
        self._passed_entries.add_entry(entry_key, unavailable_keys)
        self._resume_keys[partition] = entry_key + b"\0"
        self._unavailable_keys = unavailable_keys

    def _list_shard_keys(self, job_id: bytes, partition: int, *states: int) -> list[bytes]:
        """Returns a key on each shard of the job's records, its counters, and its entries in the indexes of states."""
        prefixes = [self._encode_index_prefix(state, job_id, partition) for state in states]
        return [self._encode_job_key(job_id), self._encode_lease_key(job_id), self._encode_counter_prefix(partition), *prefixes]

    def _discover_partitions(self) -> None:
        """Finds the partitions of the first version, which stored no count but left a counter in each. A restore can add them at any time."""
        if not (self._discovery.has_succeeded and self._is_migrated):
            self._discovery.start_if_due()

    def _scan_counters(self, gateway: Gateway, txn: str) -> bool:
        """Raises the partition count, and returns False if a shard is unavailable."""
        tag = self._prefix + b"{c"
        pattern = re.compile(rb"%b(\d+):%b}[rxfd]" % (re.escape(tag), re.escape(self._tenant)))
        request: Message = {"startBytes": encode_base64(tag + b"1"), "endBytes": encode_base64(tag + b":")}
        request.update(txn=txn, limit=1000, keysOnly=True, format="BYTES")
        while scan := gateway.try_call("Scan", request):
            for entry in scan["entries"]:
                if (match := pattern.fullmatch(base64.b64decode(entry["keyBytes"]))) and int(match[1]) < MAX_PARTITION_COUNT:
                    self._raise_partition_count(int(match[1]) + 1)
            if not scan.get("cursor"):
                return True
            # Each page has its own snapshot, since a long scan could outlast one.
            request.update(txn="", startBytes=encode_base64(base64.b64decode(scan["entries"][-1]["keyBytes"]) + b"\0"))
        return False

    def _wait_for_job(self) -> int:
        """Returns a partition that has a due entry."""
        while True:
            self._refresh_partition_count()
            # A Wait that includes an unavailable shard outlasts its timeout by seconds, which would delay the next poll.
            poll_timeout = PASSED_HEAD_POLL_MS / 1000 + self._gateway.get_probe_timeout() if self._resume_keys else None
            partitions, is_partial = self._select_watched_partitions()
            reply = self._gateway.repeat_call("Wait", partial(self._build_wait, partitions, is_partial), is_optional=True, probe_timeout=poll_timeout)
            if reply and reply["fired"]:
                partition = partitions[int(reply["index"])]
                self._raise_partition_count(partition + 1)
                return partition

    def _select_watched_partitions(self) -> tuple[range, bool]:
        """Returns the partitions of the next Wait, and whether it omits some. Those of a long tenant do not fit one request."""
        watch_count = min(self._partition_count + (0 if self._count_read.has_succeeded else EXTRA_WATCH_COUNT), MAX_PARTITION_COUNT)
        max_count = MAX_WAIT_SIZE // (3 * len(self._encode_ready_prefix(watch_count)) + 200)  # A range has two keys in base64.
        first = self._next_watched_partition if max_count < watch_count and self._next_watched_partition < watch_count else 0
        self._next_watched_partition = first + max_count
        return range(first, min(first + max_count, watch_count)), max_count < watch_count

    def _build_wait(self, partitions: range, is_partial: bool) -> Message:
        """Returns a Wait request with the current time, which ends when the partition count expires."""
        watches = [self._build_watch(partition, time.time_ns()) for partition in partitions]
        timeout_ms = 1 + max(0, int((self._count_read.due_time - time.monotonic()) * 1000))
        return {"watches": watches, "timeoutMs": min(timeout_ms, PASSED_HEAD_POLL_MS) if self._resume_keys or is_partial else timeout_ms}

    def _build_watch(self, partition: int, now: int) -> Message:
        if partition in self._resume_keys:  # nowNs requires the whole prefix, for which the passed entries would fire.
            return self._build_due_range(partition, now)
        return {"prefixBytes": encode_base64(self._encode_ready_prefix(partition)), "nowNs": str(now)}

    def _build_due_range(self, partition: int, now: int) -> Message:
        """Returns the range of the entries that are due at now and follow the passed ones."""
        prefix = self._encode_ready_prefix(partition)
        start = self._resume_keys.get(partition, prefix)
        return {"startBytes": encode_base64(start), "endBytes": encode_base64(max(prefix + encode_time(now + 1), start + b"\0"))}

    def _claim_job(self, txn: str, partition: int, duration: int) -> Lease | None:
        """Returns None if no entry is due, or if the first one was invalid, has expired, or needs an unavailable shard."""
        first_entry = self._scan_first_entry(txn, partition, time.time_ns())
        if not first_entry:
            return None
        scan, entry_key, ready_at = first_entry
        job_id = entry_key[-ID_SIZE:]
        # A rerun has a txn. Its Commit may have been aborted for an unavailable shard.
        suspects_outage = txn or self._unavailable_keys or not self._discovery.has_succeeded
        keys = self._list_shard_keys(job_id, partition, RUNNING, FINISHED)
        request = {"txn": scan["txn"], "keysBytes": [encode_base64(self._encode_job_key(job_id))], "format": "BYTES"}
        if (suspects_outage and not self._gateway.probe_keys(keys)) or not (read := self._gateway.try_call("Read", request)):
            self._pass_entry(partition, entry_key, keys)
            return None
        # The calls above may have been repeated through an outage, so the deadline and the lease need a new time.
        lease, mutations = self._build_claim(entry_key, partition, read["entries"][0], ready_at, time.time_ns(), duration)
        if suspects_outage and not lease and not self._gateway.probe_keys(keys := self._list_shard_keys(job_id, partition, DEAD)):
            self._pass_entry(partition, entry_key, keys)
            return None
        mutations += self._build_removal(READY, entry_key, partition)
        commit = {"txn": scan["txn"], "readTokens": [scan["readToken"], read["readToken"]], "mutations": mutations}
        try:
            self._gateway.commit_transaction(commit, self._encode_lease_key(job_id), time.time_ns() + self._lease_duration)
        except OutcomeUnknownError:
            self._pass_entry(partition, entry_key, keys)
            if lease:
                self._start_release(lease, undecided_txn=scan["txn"])
            return None
        except GatewayError as error:
            if error.code == "out_of_range" and lease:  # The claim may have committed.
                self._start_release(lease)
            pause_or_raise(error)
            return None
        return lease

    def _renew_or_release(self, lease: Lease, duration: int) -> Lease | None:
        """Returns lease, or None if its job is overdue or the renewal has failed."""
        with contextlib.suppress(LeaseLostError):
            if not lease.job.is_overdue_at(time.time_ns()):
                self.renew_lease(lease, duration)
                return lease
        self._start_release(lease, "COMMITTED")
        return None

    def _start_release(self, lease: Lease, known_state: str = "", undecided_txn: str = "") -> None:
        """Undoes the claim of lease on a thread, through any outage. undecided_txn is the claim's, if an Abort may tell its state."""

        def release_claim() -> None:
            gateway, state = Gateway(self._gateway.endpoints), known_state
            if undecided_txn:
                with contextlib.suppress(GatewayError):  # A transaction whose outcome has expired is decided too.
                    state = gateway.decide_transaction(undecided_txn)
            if state == "ABORTED":
                return None
            while True:
                try:
                    return gateway.run_transaction(lambda txn: self._commit_release(gateway, txn, lease, state == "COMMITTED"))
                except GatewayError as error:
                    pause_or_raise(error)

        threading.Thread(target=release_claim, daemon=True).start()

    def _commit_release(self, gateway: Gateway, txn: str, lease: Lease, is_committed: bool) -> None:
        """Is idempotent: it removes lease.token from the lease or from the revocation list."""
        job_id, partition, now = lease.job.id, lease.partition, time.time_ns()
        keys = self._encode_job_key(job_id), self._encode_lease_key(job_id), self._encode_revocations_key(job_id)
        job_key, lease_key, revocations_key = keys
        read = gateway.call_method("Read", {"txn": txn, "keysBytes": [encode_base64(key) for key in keys], "format": "BYTES"})
        record, stored_lease, revocations = decode_values(read)
        stored = decode_job(job_id, record)
        if not stored or not stored.attempt or (stored.tenant, stored.payload) != (lease.job.tenant, lease.job.payload):
            return
        job = stored.uncount_attempt()
        ready_key = lease.entry_key if job.ready_at == lease.job.ready_at else None  # The job keeps its position.
        tokens = [revocations[offset : offset + TOKEN_SIZE] for offset in range(len(REVOCATIONS_HEADER), len(revocations), TOKEN_SIZE)]
        if stored.state == RUNNING and stored_lease[LEASE_TOKEN] == lease.token:
            stored_expiry = int.from_bytes(stored_lease[LEASE_EXPIRY], "big")  # A renewal may have committed.
            job = requeue_or_expire(job, now, now)
            mutations = [build_delete(lease_key), *self._build_move(RUNNING, stored_expiry, job, partition, ready_key)]
        elif lease.token in tokens or (is_committed and not tokens and stored.is_expired_by_revocation_of(lease.job)):
            tokens = [token for token in tokens if token != lease.token]
            mutations = [build_put(revocations_key, REVOCATIONS_HEADER + b"".join(tokens)) if tokens else build_delete(revocations_key)]
            if stored.state == DEAD and not stored.can_run_at(now) and job.can_run_at(max(now, job.ready_at)):
                job = replace(job, state=READY, ended_at=0)
                mutations += self._build_move(DEAD, stored.ended_at, job, partition, ready_key)
        else:
            return
        mutations.insert(0, build_put(job_key, encode_job(job)))
        gateway.commit_transaction({"txn": read["txn"], "readTokens": [read["readToken"]], "mutations": mutations})

    def _scan_first_entry(self, txn: str, partition: int, now: int) -> tuple[Message, bytes, int] | None:
        """Returns the Scan response, with the key and READY_AT of its entry, or None if no entry is due."""
        prefix = self._encode_ready_prefix(partition)
        request = self._build_due_range(partition, now)
        request.update(txn=txn, limit=1, skipLocked=True, format="BYTES")
        while (scan := self._gateway.try_call("Scan", request)) and scan["entries"]:
            key = base64.b64decode(scan["entries"][0]["keyBytes"])
            if self._passed_entries.has_entry(key):
                self._resume_keys[partition] = key + b"\0"
            elif len(key) - len(prefix) in READY_SUFFIX_SIZES:  # Any other key belongs to a queue with a shorter prefix.
                return scan, key, struct.unpack_from(">Q", key, len(prefix))[0]
            request.update(txn=scan["txn"], cursor=scan["cursor"])
        if not scan:
            self._guess_time = time.monotonic() + GUESS_PAUSE_SECONDS
        return None

    def _build_claim(
        self, entry_key: bytes, partition: int, record: Message, ready_at: int, now: int, duration: int
    ) -> tuple[Lease | None, list[Message]]:
        """Returns the lease or None, and the mutations that accompany the removal of the ready entry."""
        if "valueBytes" not in record:
            return None, []
        job_id = entry_key[-ID_SIZE:]
        job = decode_job(job_id, base64.b64decode(record["valueBytes"]))
        if not job:
            return None, self._build_insertion(DEAD, now, job_id, partition)
        if (job.state, job.tenant, job.ready_at) != (READY, self._tenant, ready_at):
            return None, []
        job_key = self._encode_job_key(job_id)
        if not job.can_run_at(now):
            expired = replace(job, state=DEAD, ended_at=now)
            return None, [build_put(job_key, encode_job(expired)), *self._build_insertion(DEAD, now, job_id, partition)]
        lease = Lease(replace(job, state=RUNNING, attempt=job.attempt + 1), now + duration, os.urandom(TOKEN_SIZE), partition, entry_key)
        return lease, [
            build_put(job_key, encode_job(lease.job)),
            build_put(self._encode_lease_key(job_id), encode_lease(lease)),
            *self._build_insertion(RUNNING, lease.expiry, job_id, partition),
        ]

    def _end_attempt(self, lease: Lease, end_job: Callable[[Job], Job]) -> None:
        """Stores end_job(lease.job). The record has a condition too, since the release of an earlier claim changes it under any lease."""
        while True:
            job = end_job(lease.job)
            mutations = [
                build_put(self._encode_job_key(job.id), encode_job(job), expectedBytes=encode_base64(encode_job(lease.job))),
                build_delete(self._encode_lease_key(job.id), expectedBytes=encode_base64(encode_lease(lease))),
                *self._build_move(RUNNING, lease.expiry, job, lease.partition),
            ]
            if self._commit_under_lease(lease, job.state, mutations):
                return

    def _commit_under_lease(
        self, lease: Lease, next_state: int, mutations: list[Message], next_primary: bytes = b""
    ) -> bool:
        """Returns False if it has written nothing and the lease may still be held. It has then updated lease.job."""

        def check_rerun() -> None:
            keys = self._list_shard_keys(lease.job.id, lease.partition, RUNNING, next_state)
            if time.time_ns() > lease.expiry and not self._gateway.probe_keys(keys):
                self._unavailable_keys = keys
                raise LeaseLostError("the lease has expired while a shard of its job is unavailable")

        try:
            self._gateway.commit_writes(mutations, next_primary, check_rerun, lease.expiry)
            return True
        except OutcomeUnknownError as error:
            raise LeaseLostError(f"the lease has expired while {error}") from error
        except GatewayError as error:
            if error.code != "failed_precondition" and not is_temporary(error):  # The latter can hide a failed condition.
                raise
            job = self._read_leased_job(lease, check_rerun)
            if job and job == lease.job and is_temporary(error):
                time.sleep(REPEAT_DELAY_SECONDS)
            elif not job or job == lease.job:
                raise LeaseLostError(str(error)) from error
            lease.job = job
            return False

    def _read_leased_job(self, lease: Lease, check_rerun: Callable[[], None]) -> Job | None:
        """Returns the stored job, or None unless it is running under lease."""
        keys = [encode_base64(key) for key in (self._encode_job_key(lease.job.id), self._encode_lease_key(lease.job.id))]
        request = {"keysBytes": keys, "format": "BYTES"}
        while not (read := self._gateway.run_transaction(lambda _: self._gateway.try_call("Read", request))):
            check_rerun()
        record, stored_lease = decode_values(read)
        job = decode_job(lease.job.id, record)
        return job if job and job.state == RUNNING and stored_lease == encode_lease(lease) else None

    def _build_move(
        self, state: int, entry_time: int, job: Job, partition: int, ready_key: bytes | None = None
    ) -> list[Message]:
        """Replaces the entry in the index of state, which is not READY, with that of job, which is not running.

        A ready job gets ready_key, if set.
        """
        next_time, next_key = (job.ready_at, ready_key) if job.state == READY else (job.ended_at, None)
        return [
            *self._build_removal(state, self._encode_entry_key(state, entry_time, job.id, partition), partition),
            *self._build_insertion(job.state, next_time, job.id, partition, len(job.payload), next_key),
        ]

    def _build_insertion(
        self, state: int, entry_time: int, job_id: bytes, partition: int, payload_size: int = 0, entry_key: bytes | None = None
    ) -> list[Message]:
        return [self._build_entry(state, entry_time, job_id, partition, payload_size, entry_key), self._build_counter_add(state, partition, 1)]

    def _build_removal(self, state: int, entry_key: bytes, partition: int) -> list[Message]:
        return [build_delete(entry_key), self._build_counter_add(state, partition, -1)]

    def _build_entry(
        self, state: int, entry_time: int, job_id: bytes, partition: int, payload_size: int = 0, entry_key: bytes | None = None
    ) -> Message:
        is_sized = state == READY and payload_size > MAX_UNSIZED_PAYLOAD_SIZE
        header = b"{\x03" + payload_size.to_bytes(4, "big") if is_sized else b"{\x02"
        return build_put(entry_key or self._encode_entry_key(state, entry_time, job_id, partition), header + self._tenant)

    def _build_counter_add(self, state: int, partition: int, delta: int) -> Message:
        return {"keyBytes": encode_base64(self._encode_counter_prefix(partition) + STATE_LETTERS[state]), "add": delta}

    def _encode_counter_prefix(self, partition: int) -> bytes:
        return b"%b}{c%d:%b}" % (self._prefix, partition, self._tenant)

    def _encode_revocations_key(self, job_id: bytes) -> bytes:
        return b"%b}{f%d}%b" % (self._prefix, select_partition(job_id, SHARED_PARTITION_COUNT), job_id)

    def _encode_job_key(self, job_id: bytes) -> bytes:
        return self._prefix + b"j" + job_id

    def _encode_lease_key(self, job_id: bytes) -> bytes:
        return self._prefix + b"l" + job_id

    def _encode_ready_prefix(self, partition: int) -> bytes:
        return b"%b{r%d:%b}" % (self._prefix, partition, self._tenant)

    def _encode_index_prefix(self, state: int, job_id: bytes, ready_partition: int) -> bytes:
        if state == READY:
            return self._encode_ready_prefix(ready_partition)
        return b"%b{%b%d}" % (self._prefix, STATE_LETTERS[state], select_partition(job_id, SHARED_PARTITION_COUNT))

    def _encode_entry_key(self, state: int, entry_time: int, job_id: bytes, ready_partition: int) -> bytes:
        sequence = encode_time(self._advance_sequence()) if state == READY else b""
        return self._encode_index_prefix(state, job_id, ready_partition) + encode_time(entry_time) + sequence + job_id

    def _advance_sequence(self) -> int:
        self._sequence = max(self._sequence + 1, time.time_ns())
        return self._sequence
