"""Runs both clients with more threads than connections."""

import json
import subprocess
import threading
import time
import unittest
from concurrent.futures import ThreadPoolExecutor
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from twinkv_client import Client

CONNECTION_COUNT, THREAD_COUNT = 64, 160


class Handler(BaseHTTPRequestHandler):
    """A failing server holds its requests until they occupy all connections of the client."""

    protocol_version = "HTTP/1.1"

    def do_GET(self):
        if self.path == "/readyz":
            return self.send_error(503)
        self.server.paths.append(self.path)
        if self.server.is_failing and len(self.server.paths) >= CONNECTION_COUNT:
            time.sleep(0.5)  # The other threads begin to wait for a connection.
            self.server.has_all_connections.set()
        if self.server.is_failing:
            self.server.has_all_connections.wait()
        status, code = (503, "unavailable") if self.server.is_failing else (404, "not_found")
        body = json.dumps({"code": code, "outcome": "not-applied"}).encode()
        self.send_response(status)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    def log_message(self, *_):
        pass


class Server(ThreadingHTTPServer):
    request_queue_size = THREAD_COUNT


def get_in_python(urls):
    with Client(urls, retry_timeout=120, call_timeout=60) as client, ThreadPoolExecutor(THREAD_COUNT) as threads:
        list(threads.map(client.get, ["key"] * THREAD_COUNT))


def get_in_java(urls):
    subprocess.run(["java", "ThreadDriver", str(THREAD_COUNT), *urls], check=True)


class ThreadTest(unittest.TestCase):
    def start_server(self, is_failing):
        server = self.enterContext(Server(("127.0.0.1", 0), Handler))
        server.is_failing, server.paths, server.has_all_connections = is_failing, [], threading.Event()
        threading.Thread(target=server.serve_forever, args=[0.01], daemon=True).start()
        self.addCleanup(server.shutdown)
        return server

    def test_waiting_requests_avoid_failed_endpoint(self):
        for get_keys in get_in_python, get_in_java:
            with self.subTest(client=get_keys.__name__):
                servers = self.start_server(is_failing=True), self.start_server(is_failing=False)
                get_keys([f"http://127.0.0.1:{server.server_port}" for server in servers])
                self.assertEqual([CONNECTION_COUNT, THREAD_COUNT], [len(server.paths) for server in servers])


if __name__ == "__main__":
    unittest.main()
