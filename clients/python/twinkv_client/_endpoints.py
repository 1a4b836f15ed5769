"""Chooses the endpoint of each call."""

from __future__ import annotations

import threading
import time
from collections.abc import Callable
from dataclasses import dataclass, field

# A node answers /readyz within 2 s.
PROBE_TIMEOUT_SECONDS = 3
_PROBE_INTERVAL_SECONDS = 2
_READINESS_LIFETIME_SECONDS = 5
# Endpoints that fail this slowly cannot be tried one after the other.
_SLOW_FAILURE_SECONDS = 1
# An endpoint that answers with one of these codes can serve other requests.
_REQUEST_FAILURE_CODES = {"secondary_unavailable", "writes_held", "overloaded"}


@dataclass
class Route:
    """The endpoints of one request. deadline and call_start are values of time.monotonic."""

    deadline: float
    index: int = 0
    call_start: float = 0
    cluster_id: str = ""  # That of the response to the last call, if any.
    failed_index: int | None = None
    untrusted_indexes: set[int] = field(default_factory=set)


class EndpointSelector:
    """New requests start at the current endpoint, and each continues at the next one by itself.

    After a slow failure or a sign of a link outage, probe tests all endpoints concurrently, and those that are ready take precedence.
    """

    def __init__(self, endpoint_count: int, probe: Callable[[int], bool]) -> None:
        self._probe = probe
        self._condition = threading.Condition()
        self._current_index, self._has_current_failed = 0, False
        self._ready_until, self._next_probe_times = [0.0] * endpoint_count, [0.0] * endpoint_count
        self._probed_indexes: set[int] = set()
        # The endpoints that have failed since the client's cluster last answered, each with the ID of another cluster or "".
        self._failed_endpoints: dict[int, str] = {}

    def start_call(self, route: Route) -> None:
        """Sets route.index. After a failure, it waits for the first running probe that succeeds."""
        with self._condition:
            if self._has_current_failed or route.failed_index is not None:
                self._condition.wait_for(lambda: not self._probed_indexes or max(self._ready_until) > time.monotonic(), PROBE_TIMEOUT_SECONDS)
            if self._has_current_failed:
                self._current_index, self._has_current_failed = self._find_successor(self._current_index), False
            route.index = self._current_index if route.failed_index is None else self._find_successor(route.failed_index)
            route.call_start, route.cluster_id = time.monotonic(), ""

    def record_match(self) -> None:
        """Takes a response of the client's cluster."""
        with self._condition:
            self._failed_endpoints.clear()

    def record_mismatch(self, route: Route) -> bool:
        """Returns True if route.cluster_id has replaced the client's cluster: it has half of the endpoints, and all others have failed."""
        with self._condition:
            self._failed_endpoints[route.index] = route.cluster_id
            cluster_ids = list(self._failed_endpoints.values())
            return len(cluster_ids) == len(self._ready_until) <= 2 * cluster_ids.count(route.cluster_id)

    def record_success(self, route: Route) -> None:
        if route.failed_index is not None:
            with self._condition:
                self._current_index, self._has_current_failed = route.index, False

    def record_failure(self, route: Route, code: str) -> None:
        route.failed_index, now = route.index, time.monotonic()
        with self._condition:
            if not route.cluster_id:
                self._failed_endpoints[route.index] = ""
            if code not in _REQUEST_FAILURE_CODES:
                self._ready_until[route.index] = 0
                self._has_current_failed |= route.index == self._current_index
            if len(self._ready_until) > 1 and (now - route.call_start >= _SLOW_FAILURE_SECONDS or code == "secondary_unavailable"):
                for index, probe_time in enumerate(self._next_probe_times):
                    if now >= probe_time and index not in self._probed_indexes:
                        threading.Thread(target=self._run_probe, args=[index], daemon=True).start()
                        self._probed_indexes.add(index)
                        self._next_probe_times[index] = now + _PROBE_INTERVAL_SECONDS

    def _find_successor(self, index: int) -> int:
        count, now = len(self._ready_until), time.monotonic()
        successors = [(index + offset) % count for offset in range(1, count + 1)]
        if any(self._failed_endpoints.values()):  # record_mismatch needs a result of each endpoint.
            successors = [successor for successor in successors if successor not in self._failed_endpoints] or successors
        return next((successor for successor in successors if self._ready_until[successor] > now), successors[0])

    def _run_probe(self, index: int) -> None:
        is_ready = False
        try:
            is_ready = self._probe(index)
        finally:
            with self._condition:
                self._ready_until[index] = time.monotonic() + _READINESS_LIFETIME_SECONDS if is_ready else 0
                self._probed_indexes.remove(index)
                self._condition.notify_all()
