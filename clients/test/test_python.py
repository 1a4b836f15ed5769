"""Tests what only Python programs can do to a client: fork, and pass arguments of any type."""

import json
import multiprocessing
import pickle
import threading
import unittest
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qs, urlsplit

from twinkv_client import Client, OutcomeUnknownError, TwinkvError


class EchoHandler(BaseHTTPRequestHandler):
    """A value and a feed's time are the caller's port. A scan returns its prefix as the only key."""

    protocol_version = "HTTP/1.1"

    def do_GET(self):
        url, port = urlsplit(self.path), str(self.client_address[1])
        query, body = parse_qs(url.query), port
        if url.path == "/v1/kv/truncated":
            self.wfile.write(b'HTTP/1.1 200 OK\r\nETag: "1"\r\n')
            self.close_connection = True
            return
        if url.path == "/v1/scan":
            body = json.dumps({"items": [{"key": query["prefix"][0], "version": 1}], "cursor": ""})
        elif url.path == "/v1/feed":
            first = int(query.get("cursor", ["0"])[0]) + 1
            body = "".join(json.dumps({"cursor": str(index), "snapshot": "s", "time": port}) + "\n" for index in range(first, 10))
        self.send_response(200)
        self.send_header("ETag", '"1"')
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body.encode())

    def log_message(self, *_):
        pass


def run_in_child(function):
    context = multiprocessing.get_context("fork")
    results = context.Queue()
    child = context.Process(target=lambda: results.put(function()), daemon=True)
    child.start()
    result = results.get(timeout=30)
    child.join()
    return result


class PythonClientTest(unittest.TestCase):
    def setUp(self):
        server = self.enterContext(ThreadingHTTPServer(("127.0.0.1", 0), EchoHandler))
        threading.Thread(target=server.serve_forever, args=[0.01], daemon=True).start()
        self.addCleanup(server.shutdown)
        self.url = f"http://127.0.0.1:{server.server_port}"
        self.client = self.enterContext(Client([self.url]))

    def test_child_opens_its_own_connection(self):
        parent_port = self.client.get("key").value
        self.assertNotEqual(parent_port, run_in_child(lambda: self.client.get("key").value))
        self.assertEqual(parent_port, self.client.get("key").value, "the parent must keep its connection")

    def test_child_inherits_no_held_lock(self):
        with self.client._get_process_state().lock:
            self.assertEqual(1, run_in_child(lambda: self.client.get("key").version))

    def test_child_continues_feed_on_its_own_connection(self):
        feed = self.client.read_feed(cursor="0")
        self.addCleanup(feed.close)
        parent_port = next(feed).time
        batch = run_in_child(lambda: next(feed))
        self.assertEqual("2", batch.cursor)
        self.assertNotEqual(parent_port, batch.time)
        self.assertEqual("2", next(feed).cursor)

    def test_error_can_cross_processes(self):
        error = pickle.loads(pickle.dumps(OutcomeUnknownError({"code": "timeout", "outcome": "outcome-unknown"})))
        self.assertEqual((OutcomeUnknownError, "timeout"), (type(error), error.code))

    def test_truncated_headers_are_no_empty_value(self):
        with self.assertRaisesRegex(TwinkvError, "connection_failed.*IncompleteRead"):
            Client([self.url], retry_timeout=0).get("truncated")

    def test_wait_for_connection_ends(self):
        client = Client([self.url], retry_timeout=0, call_timeout=0.01)
        while client._get_process_state().connection_limit.acquire(blocking=False):
            pass
        with self.assertRaisesRegex(TwinkvError, "code=overloaded outcome=not-applied"):
            client.put("key", "value")

    def test_scan_takes_only_text_and_bytes(self):
        self.assertEqual([b"a/"], [item.key for item in self.client.scan(bytearray(b"a/"))])
        with self.assertRaises(TypeError):
            next(self.client.scan("a/", end=None))


if __name__ == "__main__":
    unittest.main()
