"""Runs both clients against a server whose feeds break in every way, and requires each change once."""

import itertools
import json
import sqlite3
import subprocess
import threading
import unittest
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from unittest.mock import Mock
from urllib.parse import parse_qsl, urlsplit

import sqlite_copy
from twinkv_client import Change, Client, FeedBatch, FeedWrite, Item, TwinkvError


def format_change(change_id):
    return json.dumps({"writes": [{"key": "k", "value": "v"}], "id": change_id, "cause": "request"}) + "\n"


def format_position(name, value):
    return json.dumps({name: value, "prefix": "", "snapshot": "token", "time": ""}) + "\n"


def format_error(code):
    return json.dumps({"error": {"code": code, "outcome": "not-applied"}}) + "\n"


# For each request: its expected start, the body, and whether the server then hangs instead of closing the connection.
RESPONSES = [
    ("snapshot=start", format_change("a"), False),
    ("snapshot=start", "  " + format_change("a") + format_position("cursor", "1") + format_change("b") + format_position("cursor", "2")[:-1], False),
    ("cursor=1", format_change("b") + format_position("reset", True) + format_error("unavailable"), False),
    ("cursor=1", format_change("b") + format_change("c") + format_position("cursor", "2") + format_change("d"), True),
    ("cursor=2", format_change("d") + format_position("rollback", "1"), False),
    ("cursor=1", format_position("reset", True) + format_position("cursor", "3") + format_change("e") + format_error("snapshot_expired"), False),
]
EXPECTED_WORDS = ["a@1", "b+c@2", "rollback@1", "reset@3", "snapshot_expired"]


class FeedHandler(BaseHTTPRequestHandler):
    def do_GET(self):
        _, body, hangs = RESPONSES[len(self.server.starts)]
        self.server.starts.append("".join(f"{name}={value}" for name, value in parse_qsl(urlsplit(self.path).query) if name in ("cursor", "snapshot")))
        self.send_response(200)
        self.end_headers()
        self.wfile.write(body.encode())
        if hangs:
            self.rfile.read()

    def do_POST(self):
        self.server.snapshot_count += 1
        self.send_response(200)
        self.end_headers()
        self.wfile.write(json.dumps({"snapshot": "start", "time": ""}).encode())

    def log_message(self, *_):
        pass


def read_in_python(url, snapshot):
    try:
        for batch in Client([url], call_timeout=3).read_feed(snapshot=snapshot, include_single_site=True):
            yield "+".join(change.id for change in batch.changes) + "reset" * (batch.reset_prefix is not None) + "rollback" * batch.is_rollback + "@" + batch.cursor
    except TwinkvError as error:
        yield error.code


def read_in_java(url, snapshot):
    return subprocess.check_output(["java", "FeedDriver", url, snapshot], text=True).split()


class FeedTest(unittest.TestCase):
    def test_reconnection(self):
        for read, snapshot in itertools.product([read_in_python, read_in_java], ["start", ""]):
            with self.subTest(read.__name__, snapshot=snapshot), ThreadingHTTPServer(("127.0.0.1", 0), FeedHandler) as server:
                server.starts, server.snapshot_count = [], 0
                threading.Thread(target=server.serve_forever, args=[0.01], daemon=True).start()
                words = list(read(f"http://127.0.0.1:{server.server_port}", snapshot))
                server.shutdown()
                self.assertEqual(["@start"] * (not snapshot) + EXPECTED_WORDS, words)
                self.assertEqual(int(not snapshot), server.snapshot_count)
                self.assertEqual([start for start, _, _ in RESPONSES], server.starts)

    def test_example_passes_reset_with_expired_snapshot(self):
        def scan(_, snapshot):
            yield Item(b"key", snapshot.encode(), 1)
            if snapshot == "expired":
                raise TwinkvError({"code": "snapshot_expired", "outcome": "not-applied"})

        payment = Change("id", "request", False, b"", 0, [FeedWrite(b"counter", None, 5, 0, "")])
        database = sqlite3.connect(":memory:")
        database.executescript(sqlite_copy.SCHEMA)
        for snapshot, reset_prefix, expected in ("first", None, (b"first", 0, 1)), ("expired", b"", (b"first", 1, 2)), ("later", None, (b"later", 0, 3)):
            client = Mock(scan=scan, read_feed=Mock(return_value=[FeedBatch([payment], snapshot, snapshot, "", reset_prefix, False)]))
            sqlite_copy.follow_feed(database, client, "", "")
            self.assertEqual([expected], database.execute("SELECT value, is_stale, (SELECT COUNT(*) FROM entries) FROM items, position").fetchall())


if __name__ == "__main__":
    unittest.main()
