"""A client of PrimaKV's HTTP/JSON gateway. See docs/gateway.md."""

import base64
import http.client
import json
import math
import random
import time
from collections.abc import Callable
from typing import Any, TypeVar, cast

Message = dict[str, Any]  # A request or a response, or a part of one.
Result = TypeVar("Result")

CALL_TIMEOUT_SECONDS = 20  # Above the gateway's own limit of 15 s.
RETRY_DELAY_SECONDS = 0.02
NEXT_TXN_LIFETIME_SECONDS = 10
# The timeout of probe_keys is PROBE_TIMEOUT_SECONDS plus PROBE_LATENCY_FACTOR times the latency of the latest Read or Scan.
PROBE_TIMEOUT_SECONDS = 0.25
PROBE_LATENCY_FACTOR = 4


class GatewayError(Exception):
    """An error response. retry_token is empty unless a Commit was aborted."""

    def __init__(self, code: str, message: str | None, retry_token: str, is_disk_full: bool = False) -> None:
        super().__init__(f"{code}: {message}")
        self.code = code
        self.retry_token = retry_token
        self.is_disk_full = is_disk_full


class OutcomeUnknownError(Exception):
    """The shard of a transaction's primary key is unavailable after the commit's deadline. The commit may have taken effect."""


def encode_base64(data: bytes) -> str:
    return base64.b64encode(data).decode()


class Gateway:
    """A connection to one node at a time. Each thread needs its own."""

    def __init__(self, endpoints: list[str]) -> None:
        self.endpoints = endpoints
        self._connections = [http.client.HTTPConnection(endpoint) for endpoint in endpoints]
        random.shuffle(self._connections)
        self._next_txn = ""
        self._next_txn_expiry = 0.0
        self._read_latency = 0.0

    def call_method(self, method: str, request: Message) -> Message:
        """Sends request, and repeats it on the next node until one answers."""
        return cast(Message, self.repeat_call(method, lambda: request))  # Only an optional call returns None.

    def try_call(self, method: str, request: Message) -> Message | None:
        """Like call_method, but returns None if a node answers "unavailable"."""
        return self.repeat_call(method, lambda: request, is_optional=True)

    def get_probe_timeout(self) -> float:
        return PROBE_TIMEOUT_SECONDS + PROBE_LATENCY_FACTOR * self._read_latency

    def probe_keys(self, keys: list[bytes], timeout: float | None = None) -> bool:
        """Returns whether the shards of keys answer, without waiting seconds for the code "unavailable"."""
        request = {"keysBytes": [encode_base64(key) for key in keys], "format": "BYTES"}
        timeout = timeout or self.get_probe_timeout()
        return bool(self.run_transaction(lambda _: self.repeat_call("Read", lambda: request, is_optional=True, probe_timeout=timeout)))

    def repeat_call(
        self, method: str, build_request: Callable[[], Message], is_optional: bool = False, probe_timeout: float | None = None
    ) -> Message | None:
        """Like call_method, with a new result of build_request() for each attempt. Returns None after probe_timeout."""
        while True:
            body = json.dumps(build_request()).encode()
            connection, start_time = self._connections[0], time.monotonic()
            connection.timeout = probe_timeout or CALL_TIMEOUT_SECONDS
            if connection.sock:
                connection.sock.settimeout(connection.timeout)
            try:
                connection.request("POST", f"/primakv.gateway.v1.Gateway/{method}", body, {"Content-Type": "application/json"})
                response = connection.getresponse()
                content = response.read()
            except (OSError, http.client.HTTPException) as error:
                is_unavailable = bool(probe_timeout) and isinstance(error, TimeoutError)  # Otherwise the node has failed.
            else:
                if response.getheader("Content-Type") != "application/json":
                    raise GatewayError("unknown", f"HTTP status {response.status}: {content!r}", "")
                reply: Message = json.loads(content)
                if response.status == http.HTTPStatus.OK:
                    if method in ("Read", "Scan"):
                        self._read_latency = time.monotonic() - start_time
                    return reply
                if reply["code"] != "unavailable":
                    is_disk_full = response.getheader("primakv-disk-full") is not None
                    raise GatewayError(reply["code"], reply.get("message"), response.getheader("primakv-retry-token", ""), is_disk_full)
                is_unavailable = True
            self._switch_node()
            time.sleep(RETRY_DELAY_SECONDS)
            if is_unavailable and is_optional:
                return None

    def _switch_node(self) -> None:
        """Moves to the next node that answers /healthz, since a call would wait CALL_TIMEOUT_SECONDS for a silent one."""
        self._connections[0].close()
        for _ in range(len(self._connections) + 1):  # If none answers, that is the next node.
            self._connections.append(self._connections.pop(0))
            connection = self._connections[0]
            connection.timeout = self.get_probe_timeout()
            try:
                connection.request("GET", "/healthz")
                connection.getresponse().read()
                return
            except (OSError, http.client.HTTPException):
                connection.close()

    def run_transaction(
        self, body: Callable[[str], Result], txn: str = "", check_rerun: Callable[[], None] = lambda: None
    ) -> Result:
        """Returns body(txn), and reruns it with a new txn while it is aborted, unless check_rerun() raises an exception.

        A Read or Scan with an empty txn begins the transaction, which saves the call of Begin.
        """
        while True:
            try:
                return body(txn)
            except GatewayError as error:
                if error.code != "aborted":
                    raise
                check_rerun()
                txn = self.call_method("Begin", {"retryToken": error.retry_token})["txn"]

    def commit_transaction(self, request: Message, next_primary: bytes = b"", deadline: float = math.inf) -> None:
        """Calls Commit. next_primary is a key that the next commit_writes is likely to write.

        Raises OutcomeUnknownError if the outcome is unavailable after deadline, in Unix nanoseconds.
        """
        self._next_txn = ""
        self._next_txn_expiry = time.monotonic() + NEXT_TXN_LIFETIME_SECONDS
        request = {**request, "nextPrimaryBytes": encode_base64(next_primary)}
        while not (outcome := self.try_call("Commit", request)):
            self.decide_transaction(request["txn"], deadline)
        self._next_txn = outcome["nextTxn"]

    def decide_transaction(self, txn: str, deadline: float = math.inf) -> str:
        """Aborts txn unless it has committed, so that a repeated Commit does not wait for an unavailable shard again. Returns the state."""
        try:
            while not self.try_call("Abort", {"txn": txn}):
                # Abort is also unavailable while a lock remains on another shard, which does not affect the outcome.
                outcome = self.repeat_call("GetOutcome", lambda: {"txn": txn}, is_optional=True, probe_timeout=self.get_probe_timeout())
                if outcome and outcome["state"] != "PENDING":
                    return str(outcome["state"])
                if time.time_ns() > deadline:
                    raise OutcomeUnknownError(f"the outcome of txn {txn} is unavailable")
            return "ABORTED"
        except GatewayError as error:
            if error.code != "failed_precondition":
                raise
            return "COMMITTED"

    def commit_writes(
        self, mutations: list[Message], next_primary: bytes = b"", check_rerun: Callable[[], None] = lambda: None, deadline: float = math.inf
    ) -> None:
        """Applies mutations exactly once: in one call within 10 s of a commit, otherwise in two."""
        has_next_txn = self._next_txn and time.monotonic() < self._next_txn_expiry
        self.run_transaction(
            lambda txn: self.commit_transaction({"txn": txn, "noReads": True, "mutations": mutations}, next_primary, deadline),
            self._next_txn if has_next_txn else self.call_method("Begin", {})["txn"],
            check_rerun,
        )
