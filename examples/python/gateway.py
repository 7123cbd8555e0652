"""A client of PrimaKV's HTTP/JSON gateway. See docs/gateway.md."""

import base64
import http.client
import json
import random
import time

CALL_TIMEOUT_SECONDS = 20  # Above the gateway's own limit of 15 s.
RETRY_DELAY_SECONDS = 0.02
NEXT_TXN_LIFETIME_SECONDS = 10


class GatewayError(Exception):
    """An error response. retry_token is empty unless a Commit was aborted."""

    def __init__(self, code, message, retry_token):
        super().__init__(f"{code}: {message}")
        self.code = code
        self.retry_token = retry_token


def encode_base64(data):
    return base64.b64encode(data).decode()


class Gateway:
    """A connection to one node at a time. Each thread needs its own."""

    def __init__(self, endpoints):
        self._connections = [http.client.HTTPConnection(endpoint, timeout=CALL_TIMEOUT_SECONDS) for endpoint in endpoints]
        random.shuffle(self._connections)
        self._next_txn = ""
        self._next_txn_expiry = 0

    def call_method(self, method, request):
        """Sends request, and repeats it on the next node until one answers."""
        return self.repeat_call(method, lambda: request)

    def try_call(self, method, request):
        """Like call_method for a Read or Scan, but returns None if a node answers "unavailable"."""
        return self.repeat_call(method, lambda: request, is_optional=True)

    def repeat_call(self, method, build_request, is_optional=False):
        """Like call_method, with a new result of build_request() for each attempt."""
        while True:
            body = json.dumps(build_request()).encode()
            connection = self._connections[0]
            try:
                connection.request("POST", f"/primakv.gateway.v1.Gateway/{method}", body, {"Content-Type": "application/json"})
                response = connection.getresponse()
                content = response.read()
            except (OSError, http.client.HTTPException):
                reply = None  # Equivalent to the code "unavailable".
            else:
                if response.getheader("Content-Type") != "application/json":
                    raise GatewayError("unknown", f"HTTP status {response.status}: {content!r}", "")
                reply = json.loads(content)
                if response.status == http.HTTPStatus.OK:
                    return reply
                if reply["code"] != "unavailable":
                    raise GatewayError(reply["code"], reply.get("message"), response.getheader("primakv-retry-token", ""))
            connection.close()
            self._connections.append(self._connections.pop(0))
            time.sleep(RETRY_DELAY_SECONDS)
            if reply and is_optional:
                return None

    def run_transaction(self, body, txn=""):
        """Returns body(txn), and reruns it with a new txn while it is aborted.

        A Read or Scan with an empty txn begins the transaction, which saves the call of Begin.
        """
        while True:
            try:
                return body(txn)
            except GatewayError as error:
                if error.code != "aborted":
                    raise
                txn = self.call_method("Begin", {"retryToken": error.retry_token})["txn"]

    def commit_transaction(self, request, next_primary=b""):
        """Calls Commit. next_primary is a key that the next commit_writes is likely to write."""
        self._next_txn = ""
        self._next_txn_expiry = time.monotonic() + NEXT_TXN_LIFETIME_SECONDS
        self._next_txn = self.call_method("Commit", {**request, "nextPrimaryBytes": encode_base64(next_primary)})["nextTxn"]

    def commit_writes(self, mutations, next_primary=b""):
        """Applies mutations exactly once: in one call within 10 s of a commit, otherwise in two."""
        has_next_txn = self._next_txn and time.monotonic() < self._next_txn_expiry
        self.run_transaction(
            lambda txn: self.commit_transaction({"txn": txn, "noReads": True, "mutations": mutations}, next_primary),
            self._next_txn if has_next_txn else self.call_method("Begin", {})["txn"],
        )
