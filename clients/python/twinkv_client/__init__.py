"""HTTP client for twinkv. It repeats a write with one request ID and a recovery token, so that the write applies once."""

from __future__ import annotations

import base64
import contextlib
import copy
import http.client
import json
import mmap
import os
import queue
import random
import ssl
import threading
import time
import uuid
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from typing import Any, TypeVar
from urllib.parse import quote, urlencode, urlsplit

from ._endpoints import PROBE_TIMEOUT_SECONDS, EndpointSelector, Route

__all__ = [
    "BatchResult", "Change", "Client", "FeedBatch", "FeedWrite", "Item", "OutcomeUnknownError", "Part", "RejectedError", "Transaction",
    "TwinkvError", "WriteResult",
]

# The cluster deduplicates the calls that are sent within 10 minutes.
_DEDUPLICATION_WINDOW_SECONDS = 600
_MAX_RETRY_TIMEOUT_SECONDS = 540
# A promotion during a longer wait for the first token may have dropped the final rejection of another call with the request ID.
_MAX_TOKEN_DELAY_SECONDS = 2
_MIN_TOKEN_AFTER_PROMOTION = 200_000_000
_MAX_CONNECTION_COUNT = 64
_MAX_DOCUMENT_SIZE = 8 << 20
_REJECTION_CODES = {"condition_failed", "out_of_bounds", "overflow", "not_integer", "recovery_token_changed"}
_RETRYABLE_STATUSES = {408, 429, 502, 503, 504}
# The results of a batch and the errors of a feed have only a code.
_RETRYABLE_CODES = {
    "overloaded", "timeout", "unavailable", "no_majority", "secondary_unavailable", "writes_held", "closed", "canceled", "cluster_changed",
}
_FEED_RECONNECT_DELAY_SECONDS = 0.1
_NON_NODE_ROLES = {"monitor", "read", "write", "operator", "arbiter"}
_Result = TypeVar("_Result")
# Shared memory, which changes before a forked process sends or copies an inherited Transaction. A fork in C runs no hook of os.register_at_fork.
_inherited_use_marker = mmap.mmap(-1, 8)


class TwinkvError(Exception):
    """A failed request. Unless it is an OutcomeUnknownError, no attempt has changed or will change anything.

    details is the server's error document, with fields such as failed_condition and current_version.
    """

    def __init__(self, details: dict[str, Any]) -> None:
        super().__init__(f"code={details['code']} outcome={details['outcome']}: {details.get('message', '')}")
        self.details = details
        self.code: str = details["code"]

    def __reduce__(self) -> tuple[type[TwinkvError], tuple[dict[str, Any]]]:
        return type(self), (self.details,)


class RejectedError(TwinkvError):
    """A condition, an addition or the recovery token has failed, and that is final."""


class OutcomeUnknownError(TwinkvError):
    """The write may have been applied. Commit the same Transaction again, within 10 minutes of its first attempt.

    If details has call_not_applied, the Transaction was rejected, and only an earlier use of its request ID can be applied.
    """


class _FailedAttempt(Exception):
    def __init__(self, details: dict[str, Any], is_retryable: bool) -> None:
        self.details, self.is_retryable = details, is_retryable


def _make_refusal(code: str, message: str, *, is_retryable: bool = False) -> _FailedAttempt:
    """Returns the failure of an attempt that has sent nothing."""
    return _FailedAttempt({"code": code, "outcome": "not-applied", "message": message}, is_retryable)


@dataclass(frozen=True)
class Item:
    key: bytes
    value: bytes
    version: int


@dataclass(frozen=True)
class Part:
    """The position of a transaction in the log of one shard."""

    shard: int
    version: int


@dataclass(frozen=True)
class WriteResult:
    """An acknowledgment. counters has the sums of the additions, in their order.

    A transaction with keys of several tags has the version 0 and no counters. Instead it has parts, for up to 64 shards.
    """

    version: int
    state_id: int
    mode: str
    both_sites: bool
    recovery_token: int
    counters: list[int]
    parts: list[Part]


@dataclass(frozen=True)
class FeedWrite:
    """A delete has neither value nor add. One with only add is a delta: a later change of the batch has the counter's value."""

    key: bytes
    value: bytes | None
    add: int | None
    version: int
    expires_at: str


@dataclass(frozen=True)
class Change:
    """The effect of one transaction. request_id can be empty, and state_id is 0 without include_single_site."""

    id: str
    cause: str
    is_partial: bool
    request_id: bytes
    state_id: int
    writes: list[FeedWrite]


@dataclass(frozen=True)
class FeedBatch:
    """The changes that lead from the previous cursor to the state of snapshot. Store cursor atomically with their effects.

    Unless reset_prefix is None, a restore or a revert has changed keys with that prefix, which must be read again from snapshot or,
    if it has expired, from that of a later batch.
    is_rollback means that snapshot is that of an earlier batch, and that all later ones must be discarded.
    """

    changes: list[Change]
    cursor: str
    snapshot: str
    time: str
    reset_prefix: bytes | None
    is_rollback: bool


BatchResult = Item | WriteResult | TwinkvError | None


def _convert_to_bytes(data: bytes | str) -> bytes:
    """Raises a TypeError for any other type, whose text a URL would otherwise carry."""
    return data.encode() if isinstance(data, str) else bytes(memoryview(data))


def _encode_field(name: str, data: bytes | str) -> dict[str, Any]:
    return {f"{name}_base64": base64.b64encode(_convert_to_bytes(data)).decode()}


def _decode_field(name: str, document: dict[str, Any]) -> bytes:
    return _convert_to_bytes(document[name]) if name in document else base64.b64decode(document.get(f"{name}_base64", ""))


def _decode_item(document: dict[str, Any]) -> Item:
    return Item(_decode_field("key", document), _decode_field("value", document), document["version"])


def _decode_change(document: dict[str, Any]) -> Change:
    writes = [
        FeedWrite(
            _decode_field("key", write), _decode_field("value", write) if "value" in write or "value_base64" in write else None,
            write.get("add"), write.get("version", 0), write.get("expires_at", ""))
        for write in document["writes"]]
    return Change(document["id"], document["cause"], "partial" in document, _decode_field("request_id", document), document.get("state_id", 0), writes)


def _read_feed_batch(response: http.client.HTTPResponse) -> FeedBatch:
    changes, reset_prefix = [], None
    while (line := response.readline()).endswith(b"\n"):
        document = json.loads(line)
        if "writes" in document:
            changes.append(_decode_change(document))
        elif "cursor" in document:
            return FeedBatch(changes, document["cursor"], document["snapshot"], document["time"], reset_prefix, False)
        elif "rollback" in document:
            return FeedBatch([], document["rollback"], document["snapshot"], document["time"], None, True)
        elif "reset" in document:
            reset_prefix = _decode_field("prefix", document)
        else:
            raise _FailedAttempt(document["error"], document["error"]["code"] in _RETRYABLE_CODES)
    raise http.client.IncompleteRead(line)


def _make_read_headers(require_both_sites: bool, snapshot: str) -> dict[str, str]:
    return ({"Twinkv-Require-Both-Sites": "true"} if require_both_sites else {}) | ({"Twinkv-Snapshot": snapshot} if snapshot else {})


class Transaction:
    """Conditions and writes that apply atomically. Its request ID makes it apply once, however often it is committed.

    With if_recovery_token, it is rejected after any recovery since the response that had that token.
    """

    def __init__(self, request_id: str = "", *, require_both_sites: bool = False, if_recovery_token: int = 0) -> None:
        self.request_id = request_id or str(uuid.uuid4())
        self._document: dict[str, Any] = {
            "conditions": [], "writes": [], "request_id": self.request_id,
            "require_both_sites": require_both_sites, "if_recovery_token": if_recovery_token,
        }
        self._has_generated_id, self._requires_token = not request_id, if_recovery_token != 0
        self._has_unknown_attempt = self._had_unknown_attempt = False
        self._awaits_final_rejection = False  # A commit has returned call_not_applied, so the next one waits for a final answer.
        # The start of the first attempt that may have been applied, on both clocks: the monotonic one stops while the machine is suspended.
        self._window_start = self._window_start_time = 0.0
        self._cluster_id = ""  # The cluster that has issued the recovery token.
        self._window_cluster_id = ""  # Its value at _window_start.
        # The process that has generated the request ID, or None if the caller or a copy has that ID too.
        self._owner_process_id = None if request_id else os.getpid()
        self._initial_marker = _inherited_use_marker[:]

    def __getstate__(self) -> dict[str, Any]:
        self._report_inherited_use()
        self._owner_process_id = None  # A copy sends the same request ID.
        return vars(self)

    def __setstate__(self, state: dict[str, Any]) -> None:
        """Gives a shallow copy its own recovery token, and a pickle of an earlier release the attributes that it lacks."""
        vars(self).update(vars(Transaction(state["request_id"])) | state, _document=copy.deepcopy(state["_document"]))

    def _report_inherited_use(self) -> None:
        if self._owner_process_id not in (None, os.getpid()):
            _inherited_use_marker[:] = os.urandom(len(_inherited_use_marker))

    def _owns_request_id(self) -> bool:
        """Returns True if only this object, in this process, can have sent the request ID."""
        return self._owner_process_id == os.getpid() and self._initial_marker == _inherited_use_marker[:]

    def _append_element(self, list_name: str, key: bytes | str, **fields: Any) -> Transaction:
        self._document[list_name].append(_encode_field("key", key) | {name: value for name, value in fields.items() if value is not None})
        return self

    def require_version(self, key: bytes | str, version: int) -> Transaction:
        return self._append_element("conditions", key, version=version)

    def require_absent(self, key: bytes | str) -> Transaction:
        return self._append_element("conditions", key, absent=True)

    def put(self, key: bytes | str, value: bytes | str, ttl_seconds: float | None = None) -> Transaction:
        return self._append_element("writes", key, **_encode_field("value", value), ttl=None if ttl_seconds is None else f"{ttl_seconds:f}s")

    def delete(self, key: bytes | str) -> Transaction:
        return self._append_element("writes", key, delete=True)

    def add(self, key: bytes | str, delta: int, minimum: int | None = None, maximum: int | None = None) -> Transaction:
        """Adds delta to a counter. The transaction is rejected unless the sum is within the inclusive bounds."""
        return self._append_element("writes", key, add=delta, min=minimum, max=maximum)

    def _check_writes(self) -> None:
        if not self._document["writes"]:
            raise ValueError("the transaction has no write")

    def _check_window(self, *, is_retryable: bool = False) -> None:
        """Fails an attempt that the cluster might no longer recognize as a repetition."""
        elapsed_seconds = max(time.monotonic() - self._window_start, time.time() - self._window_start_time)
        if self._has_unknown_attempt and elapsed_seconds > _DEDUPLICATION_WINDOW_SECONDS:
            message = f"request_id={self.request_id!r} was first sent over {_DEDUPLICATION_WINDOW_SECONDS} s ago, so another attempt could apply it twice"
            raise _make_refusal("retry_expired", message, is_retryable=is_retryable)

    def _bind_to_cluster(self, cluster_id: str, recovery_token: int) -> None:
        """Fails if another cluster has, or may have, decided on the transaction."""
        if cluster_id != self._cluster_id and not (self._has_unknown_attempt or self._requires_token):
            self._document["if_recovery_token"] = 0
        elif cluster_id != self._cluster_id and self._cluster_id:
            message = f"request_id={self.request_id!r} was sent to cluster_id={self._cluster_id}, and the endpoints now serve cluster_id={cluster_id}"
            raise _make_refusal("cluster_changed", message)
        self._cluster_id = cluster_id
        self._document["if_recovery_token"] = self._document["if_recovery_token"] or recovery_token

    def _start_attempt(self) -> None:
        self._report_inherited_use()
        if not self._has_unknown_attempt:
            self._window_start, self._window_start_time = time.monotonic(), time.time()
            self._window_cluster_id = self._cluster_id
        self._had_unknown_attempt, self._has_unknown_attempt = self._has_unknown_attempt, True

    def _record_success(self, result: dict[str, Any]) -> WriteResult:
        self._requires_token = True  # A repetition after a recovery must not execute it again.
        return WriteResult(
            result.get("version", 0), result["state_id"], result["mode"], result["both_sites"], result.get("recovery_token", 0),
            result.get("counters", []), [Part(part["shard"], part["version"]) for part in result.get("parts", [])])

    def _record_failure(self, cluster_id: str, details: dict[str, Any]) -> bool:
        """Returns True for a rejection that a further attempt must confirm or can overcome."""
        if details.get("relies_on_token") and details["code"] != "recovery_token_changed" and not (self._has_generated_id or self._requires_token):
            # This client has added the token, which an earlier call of another interface may have lacked.
            details.update(outcome="outcome-unknown", call_not_applied=True)
            self._had_unknown_attempt &= self._awaits_final_rejection  # Each attempt of this object had a token, so the rejection covers it.
        is_rejection, is_unknown = details["code"] in _REJECTION_CODES, details["outcome"] != "not-applied"
        if details["code"] == "recovery_token_changed" and self._had_unknown_attempt and cluster_id not in ("", self._window_cluster_id):
            return False  # A server of an earlier release has had an attempt, and may have belonged to another cluster.
        owns_request_id = self._owns_request_id()
        # No attempt of this object can be applied. With a request ID from the caller, an earlier call of another one can.
        is_decided = not is_unknown or (bool(details.get("call_not_applied")) and not self._had_unknown_attempt)
        is_unknown = not is_decided or (is_unknown and not owns_request_id)
        self._awaits_final_rejection |= is_decided and is_unknown
        # Only a final rejection also covers the earlier attempts.
        self._has_unknown_attempt = is_unknown or (self._had_unknown_attempt and not is_rejection)
        if details["code"] == "recovery_token_changed" and not self._requires_token and (owns_request_id or not is_unknown):
            self._document["if_recovery_token"] = details["recovery_token"]
            return owns_request_id  # Otherwise the recovery may have dropped the final rejection of another call, of which only the caller knows.
        if is_rejection and not is_unknown:
            self._requires_token = True  # A repetition after a recovery must not revive it.
        return is_rejection and not is_decided


def _make_error(details: dict[str, Any], transaction: Transaction | None) -> TwinkvError:
    if transaction is not None and transaction._has_unknown_attempt:
        if transaction._had_unknown_attempt:  # The flag covers only the last attempt.
            details = {name: value for name, value in details.items() if name != "call_not_applied"}
        return OutcomeUnknownError(details | {"outcome": "outcome-unknown", "request_id": transaction.request_id})
    # A transaction that has taken a new recovery token has no result yet.
    is_rejected = details["code"] in _REJECTION_CODES and transaction is not None and transaction._requires_token
    return (RejectedError if is_rejected else TwinkvError)(details | {"outcome": "not-applied"})


class _ProcessState:
    """What a forked process must not inherit: it would read the responses of others, and wait for threads that it lacks."""

    def __init__(self, endpoint_count: int, probe: Callable[[int], bool]) -> None:
        self.process_id = os.getpid()
        self.selector = EndpointSelector(endpoint_count, probe)
        self.idle_connections: list[queue.LifoQueue[http.client.HTTPConnection]] = [queue.LifoQueue() for _ in range(endpoint_count)]
        self.connection_limit = threading.Semaphore(_MAX_CONNECTION_COUNT)
        self.lock = threading.Lock()


class Client:
    """A thread-safe client, which a forked process may go on using. It stays with one of endpoints, which are URLs, until that one fails.

    A request is repeated for retry_timeout seconds. call_timeout must exceed the cluster's max_write_stall.
    report_retry takes the error document of each attempt that is repeated after a delay.
    """

    def __init__(
        self, endpoints: Sequence[str], *, ssl_context: ssl.SSLContext | None = None, retry_timeout: float = 60,
        call_timeout: float = 15, report_retry: Callable[[dict[str, Any]], object] = lambda _: None,
    ) -> None:
        self._endpoints = [urlsplit(endpoint) for endpoint in endpoints]
        schemes = {"https"} if ssl_context else {"http", "https"}
        if not endpoints or any(url.scheme not in schemes or not url.netloc for url in self._endpoints):
            raise ValueError(f"endpoints={endpoints!r}, expected a list of URLs with a scheme in {sorted(schemes)}")
        if not 0 <= retry_timeout <= _MAX_RETRY_TIMEOUT_SECONDS:
            raise ValueError(f"retry_timeout={retry_timeout}, expected from 0 to {_MAX_RETRY_TIMEOUT_SECONDS}")
        self._ssl_context, self._retry_timeout, self._call_timeout, self._report_retry = ssl_context, retry_timeout, call_timeout, report_retry
        if ssl_context and (list_count := ssl_context.cert_store_stats()["crl"]):  # OpenSSL ignores the revocation lists of a cafile by default.
            # Each flag needs a list for each certificate that it checks. A single list must be the leaf's, and then revokes no intermediate.
            ssl_context.verify_flags |= ssl.VERIFY_CRL_CHECK_LEAF if list_count == 1 else ssl.VERIFY_CRL_CHECK_CHAIN
        self._process_state = _ProcessState(len(endpoints), self._probe_endpoint)
        self._cluster_token = "", 0  # A cluster ID and its recovery token.
        self._highest_state_ids: dict[str, int] = {}  # By cluster ID.

    @property
    def highest_state_id(self) -> int:
        """The highest state ID in any response of the current cluster, which is evidence for `twinkv dr fence`."""
        return self._highest_state_ids.get(self._cluster_token[0], 0)

    def __enter__(self) -> Client:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        """Closes the idle connections."""
        for index in range(len(self._endpoints)):
            self._close_idle_connections(index)

    def get(self, key: bytes | str, *, require_both_sites: bool = False, snapshot: str = "") -> Item | None:
        """Returns None for an absent key. snapshot is a result of create_snapshot."""
        return self._run_with_retries(lambda route: self._read_key(route, _convert_to_bytes(key), _make_read_headers(require_both_sites, snapshot)))

    def put(self, key: bytes | str, value: bytes | str) -> WriteResult:
        return self.commit(Transaction().put(key, value))

    def delete(self, key: bytes | str) -> WriteResult:
        return self.commit(Transaction().delete(key))

    def commit(self, transaction: Transaction) -> WriteResult:
        transaction._check_writes()
        return self._run_with_retries(lambda route: self._send_transaction(route, transaction), transaction)

    def create_snapshot(self) -> str:
        """Returns the token of a snapshot of all shards, which has every write that was acknowledged before the call."""
        return self._create_start_batch().snapshot

    def scan(
        self, prefix: bytes | str, *, start: bytes | str = b"", end: bytes | str = b"", require_both_sites: bool = False, snapshot: str = "",
    ) -> Iterator[Item]:
        """Yields the keys with prefix in their order, from start on and below end, and reads one page at a time."""
        query = {"prefix": _convert_to_bytes(prefix), "start": _convert_to_bytes(start), "end": _convert_to_bytes(end), "cursor": ""}
        headers = _make_read_headers(require_both_sites, snapshot)
        while True:
            page = json.loads(self._run_with_retries(lambda route: self._send_call(route, "/v1/scan?" + urlencode(query), None, headers))[0])
            yield from map(_decode_item, page["items"])
            if not page["cursor"]:
                return
            query["cursor"] = page["cursor"]

    def run_batch(
        self, operations: Sequence[Transaction | bytes | str], *, require_both_sites: bool = False, snapshot: str = "",
    ) -> list[BatchResult]:
        """Runs independent transactions and gets of keys in one call, and repeats only those that need it.

        Each result is what commit or get would return or raise.
        """
        for operation in operations:
            if isinstance(operation, Transaction):
                operation._check_writes()
        results: list[BatchResult] = [None] * len(operations)
        pending, headers = dict(enumerate(operations)), _make_read_headers(require_both_sites, snapshot)
        try:
            if pending:
                self._run_with_retries(lambda route: self._send_batch(route, pending, results, headers))
        except TwinkvError:
            pass  # results has the last error of each pending operation.
        return results

    def read_feed(
        self, prefix: bytes | str = b"", *, cursor: str = "", snapshot: str = "", until: str = "", include_single_site: bool = False,
    ) -> Iterator[FeedBatch]:
        """Yields each change of a key with prefix once, from cursor, snapshot or now on, and ends with the batch of the snapshot until.

        Without a start, the first batch is empty and has a new snapshot. After a failure it continues from the last batch, at the next endpoint.
        """
        query = {
            "prefix": _convert_to_bytes(prefix), "cursor": cursor, "snapshot": snapshot, "until": until,
            "include_single_site": "true" * include_single_site,
        }
        start_batch = None
        if not (cursor or snapshot or until):  # Each connection would otherwise start at its own snapshot.
            start_batch = self._create_start_batch()
            query["snapshot"] = start_batch.snapshot
        while True:
            path = "/v1/feed?" + urlencode({name: value for name, value in query.items() if value})
            stream_route, response = self._run_with_retries(lambda route: self._open_stream(route, path))
            process_id = os.getpid()
            with response:  # A forked process opens its own stream.
                while process_id == os.getpid() and (batch := self._receive_feed_batch(stream_route, response)):
                    query["cursor"], query["snapshot"] = batch.cursor, ""
                    if start_batch:  # A promotion could take it back until now.
                        yield start_batch
                        start_batch = None
                    yield batch
                    if batch.snapshot == until:
                        return
            time.sleep(_FEED_RECONNECT_DELAY_SECONDS)

    def _create_start_batch(self) -> FeedBatch:
        document = json.loads(self._run_with_retries(lambda route: self._send_call(route, "/v1/snapshot", b"", {}))[0])
        return FeedBatch([], document["snapshot"], document["snapshot"], document["time"], None, False)

    def _open_stream(self, route: Route, path: str) -> tuple[Route, http.client.HTTPResponse]:
        """Returns route and the response, which owns its connection."""
        self._get_process_state().selector.start_call(route)
        with self._record_call_failure(route), contextlib.ExitStack() as cleanup:
            connection = cleanup.enter_context(contextlib.closing(self._open_connection(route.index, self._call_timeout)))
            connection.request("GET", path, headers={"Connection": "close"} | self._make_cluster_header(()))
            response = connection.getresponse()
            self._record_headers(route, response)
            if response.status != 200:
                raise _parse_failure(response.status, response.read())
            cleanup.pop_all()
        return route, response

    def _receive_feed_batch(self, route: Route, response: http.client.HTTPResponse) -> FeedBatch | None:
        """Returns None after a failure that another endpoint can overcome."""
        try:
            with self._record_call_failure(route, is_stream=True):
                return _read_feed_batch(response)
        except _FailedAttempt as failure:
            if not failure.is_retryable:
                raise _make_error(failure.details, None) from None
            self._report_retry(failure.details)
            return None

    def _read_key(self, route: Route, key: bytes, headers: dict[str, str]) -> Item | None:
        try:
            value, response_headers = self._send_call(route, "/v1/kv/" + quote(key, safe=""), None, headers)
        except _FailedAttempt as failure:
            if failure.details["code"] == "not_found":
                return None
            raise
        return Item(key, value, int(response_headers["ETag"].strip('"')))

    def _assign_recovery_token(self, route: Route, transaction: Transaction) -> None:
        if not self._cluster_token[1]:  # Any get returns it, and the certificate covers this key.
            self._read_key(route, _decode_field("key", transaction._document["writes"][0]), {})
        cluster_id, recovery_token = self._cluster_token
        is_first_token = not transaction._document["if_recovery_token"]
        transaction._bind_to_cluster(cluster_id, recovery_token)
        is_late = time.monotonic() - (route.deadline - self._retry_timeout) > _MAX_TOKEN_DELAY_SECONDS
        if is_first_token and is_late and recovery_token >= _MIN_TOKEN_AFTER_PROMOTION and not transaction._owns_request_id():
            message = (f"recovery_token={recovery_token} arrived over {_MAX_TOKEN_DELAY_SECONDS} s after the start of the commit, so it may follow a promotion; "
                       f"commit again, unless another call with request_id={transaction.request_id!r} was rejected")
            raise _FailedAttempt({"code": "recovery_token_changed", "outcome": "not-applied", "message": message, "recovery_token": recovery_token}, False)

    def _assign_batch_tokens(self, route: Route, pending: dict[int, Transaction | bytes | str], results: list[BatchResult]) -> None:
        """Finishes each transaction whose key is refused or whose window has ended. A retry takes the keys in a random order, because a shard may be unavailable."""
        transactions = [(index, operation) for index, operation in pending.items() if isinstance(operation, Transaction)]
        if any(results):
            random.shuffle(transactions)
        for index, transaction in transactions:
            try:
                transaction._check_window()
                self._assign_recovery_token(route, transaction)
            except _FailedAttempt as failure:
                if not failure.is_retryable:
                    results[index] = _make_error(failure.details, transaction)
                    del pending[index]
                    continue
                for pending_index, operation in pending.items():
                    results[pending_index] = _make_error(failure.details, operation if isinstance(operation, Transaction) else None)
                raise

    def _send_transaction(self, route: Route, transaction: Transaction) -> WriteResult:
        transaction._check_window()
        self._assign_recovery_token(route, transaction)
        transaction._start_attempt()
        try:
            result = json.loads(self._send_call(route, "/v1/txn", json.dumps(transaction._document).encode(), {}, [transaction])[0])
        except _FailedAttempt as failure:
            failure.is_retryable |= transaction._record_failure(route.cluster_id, failure.details)
            raise
        self._record_response(route.cluster_id, result)
        return transaction._record_success(result)

    def _send_batch(self, route: Route, pending: dict[int, Transaction | bytes | str], results: list[BatchResult], headers: dict[str, str]) -> None:
        """Removes each finished operation from pending, and raises a _FailedAttempt unless that leaves none."""
        self._assign_batch_tokens(route, pending, results)
        if not pending:
            return
        transactions = [operation for operation in pending.values() if isinstance(operation, Transaction)]
        for transaction in transactions:
            transaction._start_attempt()
        request = [{"transaction": each._document} if isinstance(each, Transaction) else {"get": _encode_field("key", each)} for each in pending.values()]
        is_call_retryable = False
        try:
            documents = json.loads(self._send_call(route, "/v1/batch", json.dumps({"operations": request}).encode(), headers, transactions)[0])["results"]
        except _FailedAttempt as failure:
            documents, is_call_retryable = [{"error": failure.details}] * len(pending), failure.is_retryable
        retry_details = None
        for (index, operation), document in zip(list(pending.items()), documents):
            self._record_response(route.cluster_id, next(iter(document.values())))
            results[index], is_retryable = self._convert_batch_result(route, operation, document)
            if is_retryable or is_call_retryable:
                retry_details = document["error"]
            else:
                del pending[index]
        if retry_details:
            if not is_call_retryable and retry_details["code"] in _RETRYABLE_CODES:
                self._get_process_state().selector.record_failure(route, retry_details["code"])
            raise _FailedAttempt(retry_details, True)

    def _convert_batch_result(self, route: Route, operation: Transaction | bytes | str, document: dict[str, Any]) -> tuple[BatchResult, bool]:
        """Also returns whether the operation must be repeated."""
        details = document.get("error")
        if isinstance(operation, Transaction):
            if not details:
                return operation._record_success(document["write"]), False
            is_retryable = operation._record_failure(route.cluster_id, details) or details["code"] in _RETRYABLE_CODES
            return _make_error(details, operation), is_retryable
        if not details:
            return _decode_item(document["item"]), False
        return None if details["code"] == "not_found" else _make_error(details, None), details["code"] in _RETRYABLE_CODES

    def _run_with_retries(self, attempt: Callable[[Route], _Result], transaction: Transaction | None = None) -> _Result:
        route, delay = Route(time.monotonic() + self._retry_timeout), 0.02
        while True:
            try:
                result = attempt(route)
                self._get_process_state().selector.record_success(route)
                return result
            except _FailedAttempt as failure:
                if not failure.is_retryable or time.monotonic() >= route.deadline:
                    raise _make_error(failure.details, transaction) from None
                self._report_retry(failure.details)
            time.sleep(random.uniform(delay / 2, delay))
            delay = min(2 * delay, 1)

    def _get_process_state(self) -> _ProcessState:
        """Compares process IDs, because a server that forks in C runs no hook of os.register_at_fork."""
        if self._process_state.process_id != os.getpid():
            self._process_state = _ProcessState(len(self._endpoints), self._probe_endpoint)
        return self._process_state

    def _record_response(self, cluster_id: str, document: dict[str, Any]) -> None:
        """Takes an empty cluster_id from a server of an earlier release."""
        with self._get_process_state().lock:
            known_id, known_token = self._cluster_token
            if (cluster_id := cluster_id or known_id) == known_id:
                self._cluster_token = known_id, document.get("recovery_token") or known_token
            self._highest_state_ids[cluster_id] = max(self._highest_state_ids.get(cluster_id, 0), document.get("state_id", 0))

    def _record_headers(self, route: Route, response: http.client.HTTPResponse) -> None:
        """Adopts the first cluster ID, and later only one that has replaced it."""
        route.cluster_id, state = response.headers.get("Twinkv-Cluster-Id", ""), self._get_process_state()
        with state.lock:
            known_id = self._cluster_token[0]
            if route.cluster_id not in ("", known_id):
                if known_id and not state.selector.record_mismatch(route):
                    return
                if not known_id:  # An upgrade adds the header.
                    self._highest_state_ids[route.cluster_id] = self.highest_state_id
                self._cluster_token = route.cluster_id, 0
            if route.cluster_id or response.status not in _RETRYABLE_STATUSES:
                state.selector.record_match()
        self._record_response(route.cluster_id, {"recovery_token": int(response.headers.get("Twinkv-Recovery-Token") or 0)})

    def _make_cluster_header(self, transactions: Sequence[Transaction]) -> dict[str, str]:
        """Returns the header for which the nodes of another cluster refuse a call."""
        cluster_ids = ",".join({transaction._cluster_id for transaction in transactions} - {""}) or self._cluster_token[0]
        return {"If-Twinkv-Cluster-Id": cluster_ids} if cluster_ids else {}

    def _send_call(
        self, route: Route, path: str, body: bytes | None, headers: dict[str, str], transactions: Sequence[Transaction] = (),
    ) -> tuple[bytes, http.client.HTTPMessage]:
        """Sends one POST with body, or one GET without."""
        if body and len(body) > _MAX_DOCUMENT_SIZE:
            raise _make_refusal("limit_exceeded", f"document size={len(body)}, expected at most {_MAX_DOCUMENT_SIZE}")
        state = self._get_process_state()
        if not state.connection_limit.acquire(timeout=max(route.deadline - time.monotonic(), self._call_timeout)):
            raise _make_refusal("overloaded", f"all {_MAX_CONNECTION_COUNT} connections of the client were busy for retry_timeout={self._retry_timeout}")
        try:
            state.selector.start_call(route)  # It follows that wait, because the calls that held a connection may have left their endpoint.
            with self._record_call_failure(route):
                response, content = self._exchange_messages(route.index, path, body, headers | self._make_cluster_header(transactions), transactions)
                self._record_headers(route, response)
                if response.status == 200:
                    return content, response.headers
                failure = _parse_failure(response.status, content)
                self._record_response(route.cluster_id, failure.details)
                raise failure
        finally:
            state.connection_limit.release()

    @contextlib.contextmanager
    def _record_call_failure(self, route: Route, *, is_stream: bool = False) -> Iterator[None]:
        """Converts the errors of a connection. After a retryable failure, route continues at another endpoint."""
        try:
            yield
            return
        except _FailedAttempt as error:
            failure = error
        except ssl.SSLCertVerificationError as error:
            route.untrusted_indexes.add(route.index)
            message = f"{self._endpoints[route.index].netloc}: {error!r}"
            failure = _make_refusal("connection_failed", message, is_retryable=len(route.untrusted_indexes) < len(self._endpoints))
        except (OSError, http.client.HTTPException) as error:
            self._close_idle_connections(route.index)
            message = f"{self._endpoints[route.index].netloc}: {error!r}"
            failure = _FailedAttempt({"code": "connection_failed", "outcome": "outcome-unknown", "message": message}, True)
        if failure.is_retryable:  # A stream continues with a new route, which starts at the current endpoint.
            self._get_process_state().selector.record_failure(route, "connection_failed" if is_stream else failure.details["code"])
        raise failure from None

    def _open_connection(self, index: int, timeout: float) -> http.client.HTTPConnection:
        url = self._endpoints[index]
        if url.scheme == "https":
            return _NodeConnection(url.netloc, timeout=timeout, context=self._ssl_context)
        return http.client.HTTPConnection(url.netloc, timeout=timeout)

    def _probe_endpoint(self, index: int) -> bool:
        try:
            with contextlib.closing(self._open_connection(index, PROBE_TIMEOUT_SECONDS)) as connection:
                connection.request("GET", "/readyz")
                with connection.getresponse() as response:
                    return response.status == 200
        except (OSError, http.client.HTTPException):
            return False

    def _exchange_messages(
        self, index: int, path: str, body: bytes | None, headers: dict[str, str], transactions: Sequence[Transaction],
    ) -> tuple[http.client.HTTPResponse, bytes]:
        idle_connections = self._get_process_state().idle_connections[index]
        try:
            connection = idle_connections.get_nowait()
        except queue.Empty:
            connection = self._open_connection(index, self._call_timeout)
        try:
            if connection.sock is None:
                connection.connect()
            for transaction in transactions:  # No wait follows. The next attempt fails only the expired transactions of a batch.
                transaction._check_window(is_retryable=True)
            # A server that refuses a request closes the connection without reading the body, and its response has the cause.
            with contextlib.suppress(BrokenPipeError, ConnectionResetError, ssl.SSLEOFError):
                connection.request("GET" if body is None else "POST", path, body, headers)
            response = connection.getresponse()
            has_size = response.length is not None or response.chunked
            if not (content := response.read()) and not has_size:  # http.client accepts truncated headers.
                raise http.client.IncompleteRead(content)
        except BaseException:
            connection.close()
            raise
        idle_connections.put(connection)
        return response, content

    def _close_idle_connections(self, index: int) -> None:
        try:
            while True:
                self._get_process_state().idle_connections[index].get_nowait().close()
        except queue.Empty:
            pass


class _NodeConnection(http.client.HTTPSConnection):
    """Refuses a server with another role, because the authority also issues the arbiter's certificate. A load balancer has no role."""

    def connect(self) -> None:
        super().connect()
        subject: Any = (self.sock.getpeercert() or {}).get("subject", ())
        roles = [value for attributes in subject for name, value in attributes if name == "organizationalUnitName" and value in _NON_NODE_ROLES]
        if roles:
            self.close()
            raise ssl.SSLCertVerificationError(f"the server's certificate has roles={roles}, expected 'node' or none")


def _parse_failure(status: int, content: bytes) -> _FailedAttempt:
    """Returns the error document in content. A load balancer's response has none."""
    try:
        document = json.loads(content)
    except ValueError:
        document = None
    if not (isinstance(document, dict) and "code" in document and "outcome" in document):
        document = {"code": "unexpected_response", "outcome": "outcome-unknown", "message": f"status={status} body={content[:200]!r}"}
    return _FailedAttempt(document, status in _RETRYABLE_STATUSES or document["code"] in _RETRYABLE_CODES)
