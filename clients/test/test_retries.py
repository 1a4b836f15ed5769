"""Runs both clients against a server with the responses of cases.json: "drop", or STATUS [CODE OUTCOME RECOVERY_TOKEN [FLAG]]."""

import copy
import http.client
import itertools
import json
import os
import pickle
import subprocess
import threading
import time
import unittest
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from unittest import mock

from twinkv_client import Client, OutcomeUnknownError, RejectedError, Transaction, TwinkvError

ACKNOWLEDGMENT = {"version": 1, "state_id": 1, "mode": "sync", "both_sites": True, "recovery_token": 7}


class ScriptedHandler(BaseHTTPRequestHandler):
    def send_document(self, status, document):
        self.send_response(status)
        self.send_header("Twinkv-Recovery-Token", str(document.get("recovery_token", 7)))
        self.end_headers()
        self.wfile.write(json.dumps(document).encode() if document else b"Bad Gateway")

    def do_GET(self):
        self.send_document(404, {"code": "not_found", "outcome": "not-applied"})

    def do_POST(self):
        request = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        # In a batch, the scripted transaction is the last one, and the others succeed.
        *others, scripted = [operation["transaction"] for operation in request.get("operations", [{"transaction": request}])]
        if scripted["request_id"] == "first":  # The client has withheld the scripted one.
            self.server.other_count += 1
            return self.send_document(200, {"results": [{"write": ACKNOWLEDGMENT}]})
        self.server.requests.append(scripted)
        match self.server.responses.pop(0).split():
            case ["200"]:
                status, name, document = 200, "write", ACKNOWLEDGMENT
            case [status, code, outcome, token, *flags]:
                name, document = "error", {"code": code, "outcome": outcome, "recovery_token": int(token)} | dict.fromkeys(flags, True)
            case [status]:
                return None if status == "drop" else self.send_document(int(status), {})
        if "operations" in request:
            self.server.other_count += len(others)
            status, document = 200, {"results": [{"write": ACKNOWLEDGMENT}] * len(others) + [{name: document}]}
        return self.send_document(int(status), document)

    def log_message(self, *_):
        pass


class FirstKeyHandler(ScriptedHandler):
    """Fails each get of the first key of a batch without a recovery token, as a proxy does."""

    def do_GET(self):
        if self.path != "/v1/kv/%02":
            return super().do_GET()
        status, code = self.server.get_failure
        self.send_response(status)
        self.end_headers()
        return self.wfile.write(json.dumps({"code": code, "outcome": "not-applied"}).encode())


class SlowGetHandler(ScriptedHandler):
    def do_GET(self):
        time.sleep(2.1)
        self.send_document(404, {"code": "not_found", "outcome": "not-applied", "recovery_token": self.server.recovery_token})


def commit_in_python(url, retry_timeout, required_token, commit_count, is_batch, pause_seconds, is_suspension, request_id):
    transaction, clock_name = Transaction(request_id, if_recovery_token=required_token).add(b"\x01", 1), "time" if is_suspension else "monotonic"
    with Client([url], retry_timeout=retry_timeout) as client, mock.patch("twinkv_client.time", wraps=time) as clock:
        for index in range(commit_count):
            setattr(clock, clock_name, lambda offset=index * pause_seconds: getattr(time, clock_name)() + offset)
            try:
                if not is_batch:
                    client.commit(transaction)
                elif isinstance(result := client.run_batch([Transaction("first").delete(b"\x02"), transaction])[1], TwinkvError):
                    raise result
                yield "ok"
            except OutcomeUnknownError as error:
                yield "call-not-applied" if "call_not_applied" in error.details else "unknown"
            except TwinkvError as error:
                yield {RejectedError: "rejected", TwinkvError: "not-applied"}[type(error)]


def commit_in_java(*arguments):
    return subprocess.check_output(["java", "Driver", *map(str, arguments)], text=True).split()


class RetryTest(unittest.TestCase):
    def test_cases(self):
        for case in json.loads(Path(__file__).with_name("cases.json").read_text()):
            for commit, is_batch in itertools.product([commit_in_python, commit_in_java], [False, True]):
                with self.subTest(case["name"], client=commit.__name__, is_batch=is_batch), ThreadingHTTPServer(("127.0.0.1", 0), ScriptedHandler) as server:
                    server.requests, server.responses, server.other_count = [], list(case["responses"]), 0
                    threading.Thread(target=server.serve_forever, args=[0.01], daemon=True).start()
                    url = f"http://127.0.0.1:{server.server_port}"
                    options = case.get("pause_seconds", 0), case.get("is_suspension", False), case.get("request_id", "")
                    results = list(commit(url, case["retry_timeout"], case.get("required_token", 0), len(case["results"]), is_batch, *options))
                    server.shutdown()
                    self.assertEqual(case["results"], results)
                    self.assertEqual(case["tokens"], [request["if_recovery_token"] for request in server.requests])
                    self.assertEqual(1, len({request["request_id"] for request in server.requests}))
                    self.assertEqual(is_batch * len(results), server.other_count, "a finished operation was repeated")

    def test_first_key_fails_no_other_operation(self):
        for commit, get_failure in itertools.product([commit_in_python, commit_in_java], [(413, "limit_exceeded"), (503, "no_majority")]):
            with self.subTest(commit.__name__, get_failure=get_failure), ThreadingHTTPServer(("127.0.0.1", 0), FirstKeyHandler) as server:
                server.requests, server.responses, server.other_count, server.get_failure = [], ["200"], 0, get_failure
                threading.Thread(target=server.serve_forever, args=[0.01], daemon=True).start()
                results = list(commit(f"http://127.0.0.1:{server.server_port}", 60, 0, 1, True, 0, False, ""))
                server.shutdown()
                self.assertEqual(["ok"], results)
                self.assertEqual([7], [request["if_recovery_token"] for request in server.requests])

    def test_late_first_token_fails_commit_with_shared_request_id(self):
        """The first commit sends nothing if a promotion may have preceded its token."""
        promoted_token, initial_token = 200_000_000, 199_999_999
        for commit, (is_batch, request_id, token, required_token, expected) in itertools.product([commit_in_python, commit_in_java], [
            (False, "id", promoted_token, 0, ["not-applied", "ok"]),
            (True, "id", promoted_token, 0, ["not-applied", "ok"]),
            (False, "", promoted_token, 0, ["ok"]),
            (False, "id", initial_token, 0, ["ok"]),
            (False, "id", promoted_token, promoted_token, ["ok"]),
        ]):
            with self.subTest(commit.__name__, is_batch=is_batch, request_id=request_id, token=token), ThreadingHTTPServer(("127.0.0.1", 0), SlowGetHandler) as server:
                server.requests, server.responses, server.other_count, server.recovery_token = [], ["200", "200"], 0, token
                threading.Thread(target=server.serve_forever, args=[0.01], daemon=True).start()
                results = list(commit(f"http://127.0.0.1:{server.server_port}", 60, required_token, len(expected), is_batch, 0, False, request_id))
                server.shutdown()
                self.assertEqual((expected, [token]), (results, [request["if_recovery_token"] for request in server.requests]))

    def test_rejection_of_copied_transaction_is_not_final(self):
        """The other object may have sent the generated request ID."""
        with ThreadingHTTPServer(("127.0.0.1", 0), ScriptedHandler) as server, Client([f"http://127.0.0.1:{server.server_port}"]) as client:
            server.requests, server.responses = [], ["412 condition_failed outcome-unknown 7 call_not_applied"] * 3
            threading.Thread(target=server.serve_forever, args=[0.01], daemon=True).start()
            original, inherited = Transaction().add(b"\x01", 1), Transaction().add(b"\x01", 1)
            for transaction in copy.deepcopy(original), original:
                self.assertRaises(OutcomeUnknownError, client.commit, transaction)
            with mock.patch("os.getpid", return_value=0):  # As after a fork.
                self.assertRaises(OutcomeUnknownError, client.commit, inherited)
            server.shutdown()

    def test_shallow_copy_has_its_own_recovery_token(self):
        with ThreadingHTTPServer(("127.0.0.1", 0), ScriptedHandler) as server, Client([f"http://127.0.0.1:{server.server_port}"]) as client:
            server.requests, server.responses = [], ["412 condition_failed not-applied 7"] + ["412 recovery_token_changed not-applied 8"] * 2
            threading.Thread(target=server.serve_forever, args=[0.01], daemon=True).start()
            original = Transaction().add(b"\x01", 1)
            for transaction in original, copy.copy(original), original:
                self.assertRaises(TwinkvError, client.commit, transaction)
            server.shutdown()
            self.assertEqual([7, 7, 7], [request["if_recovery_token"] for request in server.requests])

    def test_pickle_of_earlier_release_can_be_committed(self):
        with ThreadingHTTPServer(("127.0.0.1", 0), ScriptedHandler) as server, Client([f"http://127.0.0.1:{server.server_port}"]) as client:
            server.requests, server.responses = [], ["412 condition_failed not-applied 7 relies_on_token"]
            threading.Thread(target=server.serve_forever, args=[0.01], daemon=True).start()
            transaction = Transaction().add(b"\x01", 1)
            del transaction._has_generated_id, transaction._initial_marker
            self.assertRaises(OutcomeUnknownError, client.commit, pickle.loads(pickle.dumps(transaction)))
            server.shutdown()

    def test_parent_shares_request_id_with_forked_process(self):
        """A fork matters only if the child uses the transaction."""
        def commit_inherited(client, transaction):
            self.assertRaises(OutcomeUnknownError, client.commit, transaction)

        for use_in_child, child_responses, expected_error in [
            (commit_inherited, ["504 timeout outcome-unknown 7"], OutcomeUnknownError),
            (lambda _, transaction: copy.deepcopy(transaction), [], OutcomeUnknownError),
            (lambda client, _: client.put("other", ""), ["200"], RejectedError),
        ]:
            with self.subTest(child_responses=child_responses), ThreadingHTTPServer(("127.0.0.1", 0), ScriptedHandler) as server:
                server.requests, server.responses = [], [*child_responses, "412 condition_failed outcome-unknown 7 call_not_applied"]
                client, transaction = Client([f"http://127.0.0.1:{server.server_port}"], retry_timeout=0), Transaction().add(b"\x01", 1)
                if not (process_id := os.fork()):
                    exit_code = 1
                    try:
                        use_in_child(client, transaction)
                        exit_code = 0
                    finally:
                        os._exit(exit_code)
                threading.Thread(target=server.serve_forever, args=[0.01], daemon=True).start()
                wait_status = os.waitpid(process_id, 0)[1]
                with self.assertRaises(TwinkvError) as raised:
                    client.commit(transaction)
                server.shutdown()
                self.assertEqual((0, expected_error), (wait_status, type(raised.exception)))

    def test_wait_for_connection_cannot_outlast_window(self):
        with ThreadingHTTPServer(("127.0.0.1", 0), ScriptedHandler) as server, mock.patch("twinkv_client.time", wraps=time) as clock:
            server.requests, server.responses = [], ["drop", "200"]
            threading.Thread(target=server.serve_forever, args=[0.01], daemon=True).start()
            client = Client([f"http://127.0.0.1:{server.server_port}"], retry_timeout=540)
            client.get("key")
            connection_limit = client._process_state.connection_limit = mock.MagicMock()
            clock.monotonic = lambda: 400 * connection_limit.acquire.call_count
            with self.assertRaises(OutcomeUnknownError) as raised:
                client.commit(Transaction(if_recovery_token=7).add(b"\x01", 1))
            server.shutdown()
            self.assertEqual(("retry_expired", 1), (raised.exception.code, len(server.requests)))

    def test_suspension_during_handshake_ends_window(self):
        connect, connections = http.client.HTTPConnection.connect, []
        with ThreadingHTTPServer(("127.0.0.1", 0), ScriptedHandler) as server, mock.patch("twinkv_client.time", wraps=time) as clock:
            server.requests, server.responses = [], ["drop", "200"]
            threading.Thread(target=server.serve_forever, args=[0.01], daemon=True).start()
            client = Client([f"http://127.0.0.1:{server.server_port}"])
            client.get("key")
            clock.time = lambda: 700 * (len(connections) > 1)
            with mock.patch.object(http.client.HTTPConnection, "connect", lambda self: connections.append(connect(self))):
                with self.assertRaises(OutcomeUnknownError) as raised:
                    client.commit(Transaction(if_recovery_token=7).add(b"\x01", 1))
            server.shutdown()
            self.assertEqual(("retry_expired", 1), (raised.exception.code, len(server.requests)))


if __name__ == "__main__":
    unittest.main()
