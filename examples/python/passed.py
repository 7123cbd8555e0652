"""The ready entries that claims skip because a probe of their shards has failed."""

import threading
import time
from dataclasses import dataclass

from gateway import Gateway

# The delay before an entry's next probe grows by REPROBE_FACTOR with each failure.
MIN_REPROBE_SECONDS = 2
MAX_REPROBE_SECONDS = 60
REPROBE_FACTOR = 5


@dataclass
class PassedEntry:
    entry_key: bytes
    shard_keys: list[bytes]
    delay_seconds: float
    due_time: float


class PassedEntries:
    """Probes each entry again on a thread, one at a time, since a probe also fails on a shard that is only slow."""

    def __init__(self, gateway: Gateway) -> None:
        self._gateway = Gateway(gateway.endpoints)
        self._get_probe_timeout = gateway.get_probe_timeout
        self._thread: threading.Thread | None = None
        self._lock = threading.Lock()  # Guards _entries and _has_recovered_entry.
        self._entries: dict[bytes, PassedEntry] = {}  # By entry key.
        self._has_recovered_entry = False

    def add_entry(self, entry_key: bytes, shard_keys: list[bytes]) -> None:
        with self._lock:
            self._entries[entry_key] = PassedEntry(entry_key, shard_keys, MIN_REPROBE_SECONDS, time.monotonic() + MIN_REPROBE_SECONDS)

    def has_entry(self, entry_key: bytes) -> bool:
        with self._lock:
            return entry_key in self._entries

    def clear_entries(self) -> None:
        with self._lock:
            self._entries.clear()

    def poll_recovery(self) -> bool:
        """Starts the due probes. Returns whether a probe has succeeded, and so removed its entry, since the previous call."""
        if not (self._thread and self._thread.is_alive()) and self._find_due_entry():
            self._thread = threading.Thread(target=self._probe_due_entries, daemon=True)
            self._thread.start()
        with self._lock:
            has_recovered_entry, self._has_recovered_entry = self._has_recovered_entry, False
        return has_recovered_entry

    def _find_due_entry(self) -> PassedEntry | None:
        """Returns the due entry with the fewest failed probes, or None."""
        now = time.monotonic()
        with self._lock:
            due_entries = [entry for entry in self._entries.values() if entry.due_time <= now]
        return min(due_entries, key=lambda entry: entry.delay_seconds, default=None)

    def _probe_due_entries(self) -> None:
        while entry := self._find_due_entry():
            if self._probe_entry(entry):
                with self._lock:
                    self._entries.pop(entry.entry_key, None)
                    self._has_recovered_entry = True
            else:
                entry.delay_seconds = min(entry.delay_seconds * REPROBE_FACTOR, MAX_REPROBE_SECONDS)
                entry.due_time = time.monotonic() + entry.delay_seconds

    def _probe_entry(self, entry: PassedEntry) -> bool:
        """Each failed probe moves _gateway to the next node, so the probes of entry_key first find a node that answers."""
        gateway, timeout = self._gateway, self._get_probe_timeout()
        has_node = any(gateway.probe_keys([entry.entry_key], timeout) for _ in gateway.endpoints)
        return has_node and gateway.probe_keys(entry.shard_keys, timeout)
