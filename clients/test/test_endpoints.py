"""Tests which of several mock servers the Python and Java clients call, and which of them they trust."""

import itertools
import json
import ssl
import subprocess
import tempfile
import threading
import time
import unittest
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

from drivers import start_driver

LANGUAGES = "python", "java"
ACKNOWLEDGMENT = {"version": 1, "mode": "async", "both_sites": False}
CERTIFICATE_UNITS = {
    "ledger": "/OU=write", "node": "/OU=node", "arbiter": "/OU=arbiter", "revoked": "/OU=node", "chained": "/OU=node",
    "prefixed": "/OU=operator+OU=prefix:a", "balancer": "", "department": "/OU=Networking",
}
CERTIFICATE_REQUEST = "req -config ca.conf -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes"
AUTHORITY_EXTENSIONS = "-addext basicConstraints=critical,CA:TRUE -addext keyUsage=keyCertSign,cRLSign"
AUTHORITY_CONFIG = """
[ca]
default_ca = authority
[authority]
database = index.txt
crlnumber = crlnumber
default_md = sha256
default_crl_days = 1
"""


class Handler(BaseHTTPRequestHandler):
    """A node behind a cut link. One of the secondary site is not ready, and fails each write slowly."""

    def send_document(self, status, document):
        self.send_response(status)
        self.send_header("Twinkv-Recovery-Token", str(self.server.recovery_token))
        self.send_header("Twinkv-Cluster-Id", self.server.cluster_id)
        self.end_headers()
        self.wfile.write(json.dumps(document).encode())

    def send_refusal(self, status, code, outcome="not-applied"):
        self.send_document(status, {"code": code, "outcome": outcome})

    def is_for_other_cluster(self):
        return self.headers["If-Twinkv-Cluster-Id"] not in (None, self.server.cluster_id)

    def do_GET(self):
        if self.server.is_down:
            time.sleep(self.server.failure_delay_seconds)
            return None
        if self.is_for_other_cluster():
            return self.send_refusal(412, "cluster_changed")
        if self.path == "/readyz":  # Any failure that takes over a second starts a probe of each endpoint.
            self.server.probe_count += 1
            return self.send_refusal(503 if self.server.is_secondary else 200, "not_found")
        self.server.request_count += 1
        return self.send_refusal(404, "not_found")

    def do_POST(self):
        server, request = self.server, json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        if server.is_down:
            return None
        if self.is_for_other_cluster():
            return self.send_refusal(412, "cluster_changed")
        server.tokens.append(request["if_recovery_token"])
        if request["if_recovery_token"] != server.recovery_token:
            return self.send_document(412, {"code": "recovery_token_changed", "outcome": "not-applied", "recovery_token": server.recovery_token})
        if server.is_secondary:
            time.sleep(1.1)
            return self.send_refusal(503, "unavailable")
        if len(server.tokens) == server.disk_full_attempt:
            return self.send_refusal(507, "disk_full")
        if request.get("require_both_sites"):
            return self.send_refusal(503, "secondary_unavailable")
        if server.next_cluster:
            (server.cluster_id, server.recovery_token), server.next_cluster = server.next_cluster, None
            return None  # The response is lost.
        return self.send_document(200, ACKNOWLEDGMENT | {"state_id": server.state_id})

    def log_message(self, *_):
        pass


class Server(ThreadingHTTPServer):
    is_secondary, request_count, cluster_id, recovery_token, next_cluster = False, 0, "a", 8, None
    is_down, state_id, probe_count, failure_delay_seconds, disk_full_attempt = False, 1, 0, 0, 0

    def handle_error(self, *_):
        """Ignores the clients that refuse the certificate."""


class MockTest(unittest.TestCase):
    def start_server(self, certificate_path=None, **fields):
        server = self.enterContext(Server(("127.0.0.1", 0), Handler))
        vars(server).update(fields, tokens=[], url=f"{'https' if certificate_path else 'http'}://127.0.0.1:{server.server_port}")
        if certificate_path:
            context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
            context.load_cert_chain(f"{certificate_path}.crt", f"{certificate_path}.key")
            server.socket = context.wrap_socket(server.socket, server_side=True)
        threading.Thread(target=server.serve_forever, args=[0.01], daemon=True).start()
        self.addCleanup(server.shutdown)
        return server


class SelectionTest(MockTest):
    def test_slow_failure_skips_endpoints_that_are_not_ready(self):
        for language in LANGUAGES:
            servers = [self.start_server(is_secondary=index < 4) for index in range(5)]
            with self.subTest(language), start_driver(language, [server.url for server in servers]) as run_command:
                self.assertEqual([("ok applied", 1), ("ok applied", 0)], [run_command("add"), run_command("add")])

    def test_write_in_both_sites_moves_no_other_request(self):
        for language in LANGUAGES:
            servers = [self.start_server(is_secondary=index > 0) for index in range(3)]
            with self.subTest(language), start_driver(language, [server.url for server in servers], retry_timeout=0) as run_command:
                self.assertEqual(["secondary_unavailable not-applied", "ok applied"], [run_command(verb)[0] for verb in ("add-in-both-sites", "add")])

    def test_write_in_both_sites_is_repeated_at_ready_endpoints(self):
        for language in LANGUAGES:
            servers = [self.start_server(is_secondary=index == 1) for index in range(3)]
            servers[2].disk_full_attempt = 4  # That refusal ends the retries, instead of a timeout.
            with self.subTest(language), start_driver(language, [server.url for server in servers]) as run_command:
                self.assertEqual("disk_full not-applied", run_command("add-in-both-sites")[0])
                self.assertEqual([True, False, True], [bool(server.tokens) for server in servers])

    def test_only_new_transaction_follows_another_cluster(self):
        for language in LANGUAGES:
            server = self.start_server(next_cluster=("b", 8))
            with self.subTest(language), start_driver(language, [server.url]) as run_command:
                self.assertEqual(["cluster_changed outcome-unknown"] * 2, [run_command(verb)[0] for verb in ("add", "repeat")])
                server.cluster_id, server.recovery_token = "c", 7
                self.assertEqual("ok applied", run_command("add")[0])
                self.assertEqual([8, 7], server.tokens)

    def test_write_to_earlier_release_does_not_follow_another_cluster(self):
        """An upgrade also adds the cluster ID, but keeps the recovery token."""
        for language, (token, expected) in itertools.product(LANGUAGES, [(8, "ok applied"), (9, "recovery_token_changed outcome-unknown")]):
            server = self.start_server(cluster_id="", next_cluster=("b", token))
            with self.subTest(language, token=token), start_driver(language, [server.url]) as run_command:
                self.assertEqual([expected] * 2, [run_command(verb)[0] for verb in ("add", "repeat")])
                self.assertEqual({8}, set(server.tokens))

    def test_outdated_endpoint_is_skipped(self):
        """The other cluster has less than half of the endpoints, or the client's own still answers."""
        for language, cluster_ids, (verb, delay_seconds) in itertools.product(LANGUAGES, ["abaaa", "abba"], [("get", 0), ("get", 1.1), ("add", 0)]):
            servers = [self.start_server(cluster_id=cluster_id, state_id=4 if cluster_id == "a" else 9) for cluster_id in cluster_ids]
            with self.subTest(language, cluster_ids=cluster_ids, verb=verb, delay=delay_seconds), start_driver(language, [server.url for server in servers]) as run_command:
                self.assertEqual("ok applied", run_command("add")[0])
                servers[0].is_down, servers[0].failure_delay_seconds = True, delay_seconds
                self.assertEqual(["ok 4" if verb == "get" else "ok applied", "ok 4"], [run_command(verb)[0], run_command("get")[0]])
                self.assertEqual((0, []), (servers[1].request_count, servers[1].tokens))

    def test_other_cluster_needs_half_of_endpoints(self):
        for language, (cluster_ids, is_replaced) in itertools.product(LANGUAGES, [("aba", False), ("abab", True)]):
            servers = [self.start_server(cluster_id=cluster_id, state_id=4 if cluster_id == "a" else 1) for cluster_id in cluster_ids]
            with self.subTest(language, cluster_ids=cluster_ids), start_driver(language, [server.url for server in servers], retry_timeout=3) as run_command:
                self.assertEqual("ok applied", run_command("add")[0])
                for server in servers:
                    server.is_down = server.cluster_id == "a"
                self.assertEqual(is_replaced, run_command("get")[0] == "ok 0")
                self.assertEqual(is_replaced, any(server.request_count for server in servers[1:]))
                for server in servers:
                    server.is_down = not server.is_down
                self.assertEqual("ok 4", run_command("get")[0])


class TrustTest(MockTest):
    def run_openssl(self, arguments):
        return subprocess.run(["openssl", *arguments.split()], cwd=self.directory, check=True, capture_output=True, text=True).stdout

    def setUp(self):
        """Creates another authority with an intermediate."""
        self.directory = Path(self.enterContext(tempfile.TemporaryDirectory()))
        request, extensions = CERTIFICATE_REQUEST, AUTHORITY_EXTENSIONS
        (self.directory / "ca.conf").write_text(AUTHORITY_CONFIG)
        self.run_openssl(f"{request} -subj /CN=root -keyout root.key -out root.crt {extensions}")
        self.run_openssl(f"{request} -subj /CN=intermediate -keyout intermediate.key -out intermediate.crt -CA root.crt -CAkey root.key {extensions}")
        for name, units in CERTIFICATE_UNITS.items():
            issuer = "intermediate" if name == "chained" else "root"
            self.run_openssl(f"{request} -subj /O=test{units}/CN={name} -keyout {name}.key -out {name}.crt -CA {issuer}.crt -CAkey {issuer}.key -addext subjectAltName=IP:127.0.0.1")
        with open(self.directory / "chained.crt", "a") as file:
            file.write((self.directory / "intermediate.crt").read_text())
        self.run_openssl("pkcs12 -export -in ledger.crt -inkey ledger.key -passout pass:ledger -out ledger.p12")
        self.write_authority_file({"root": ["revoked"]})

    def create_subordinate_chain(self):
        """Creates deep.crt, whose issuer is an authority below the intermediate."""
        self.run_openssl(f"{CERTIFICATE_REQUEST} -subj /CN=subordinate -keyout subordinate.key -out subordinate.crt -CA intermediate.crt -CAkey intermediate.key {AUTHORITY_EXTENSIONS}")
        self.run_openssl(f"{CERTIFICATE_REQUEST} -subj /O=test/OU=node/CN=deep -keyout deep.key -out deep.crt -CA subordinate.crt -CAkey subordinate.key -addext subjectAltName=IP:127.0.0.1")
        with open(self.directory / "deep.crt", "a") as file:
            file.writelines((self.directory / name).read_text() for name in ("subordinate.crt", "intermediate.crt"))

    def write_authority_file(self, *versions):
        """Writes ca.crt. Each of versions has the revoked names by issuer, and adds a later revocation list for each issuer."""
        content = (self.directory / "root.crt").read_text()
        for index, issuer, names in [(index, *entry) for index, version in enumerate(versions) for entry in version.items()]:
            (self.directory / "index.txt").write_text("")
            (self.directory / "crlnumber").write_text(f"0{index + 1}")
            command = f"ca -config ca.conf -cert {issuer}.crt -keyfile {issuer}.key"
            for name in names:
                self.run_openssl(f"{command} -revoke {name}.crt")
            content += self.run_openssl(f"{command} -gencrl -crl_lastupdate 2020010100000{index}Z")
        (self.directory / "ca.crt").write_text(content)

    def test_untrusted_server_gets_no_request(self):
        for language, name in itertools.product(LANGUAGES, ["arbiter", "prefixed", "revoked"]):
            untrusted, trusted = self.start_server(self.directory / name), self.start_server(self.directory / "node")
            with self.subTest(language, name=name):
                for servers, expected in ([untrusted, trusted], ("ok applied", 1)), ([untrusted, untrusted], ("connection_failed not-applied", 1)):
                    with start_driver(language, [server.url for server in servers], str(self.directory)) as run_command:
                        self.assertEqual(expected, run_command("add"))
                self.assertEqual((0, 0, []), (untrusted.request_count, untrusted.probe_count, untrusted.tokens))

    def test_load_balancer_needs_no_role(self):
        for language, name in itertools.product(LANGUAGES, ["balancer", "department"]):
            with self.subTest(language, name=name), start_driver(language, [self.start_server(self.directory / name).url], str(self.directory)) as run_command:
                self.assertEqual(("ok applied", 0), run_command("add"))

    def test_revocation_lists_cover_intermediate(self):
        server = self.start_server(self.directory / "chained")
        for lists in [{"intermediate": []}, {"intermediate": ["chained"]}, {"root": [], "intermediate": []}, {"root": ["intermediate"], "intermediate": []}]:
            self.write_authority_file(lists)
            for language in LANGUAGES:
                with self.subTest(language, lists=lists), start_driver(language, [server.url], str(self.directory)) as run_command:
                    self.assertEqual("connection_failed not-applied" if any(lists.values()) else "ok applied", run_command("add")[0])

    def test_later_revocation_list_can_be_appended(self):
        """TestKnownIssuePythonClientRefusesSecondRevocationList has the first case for Python."""
        server = self.start_server(self.directory / "chained")
        for later_lists in [{"intermediate": []}, {"intermediate": ["chained"]}, {"root": ["intermediate"], "intermediate": []}]:
            self.write_authority_file({"intermediate": []}, later_lists)
            for language in LANGUAGES if any(later_lists.values()) else ["java"]:
                with self.subTest(language, lists=later_lists), start_driver(language, [server.url], str(self.directory)) as run_command:
                    self.assertEqual(("connection_failed not-applied" if any(later_lists.values()) else "ok applied", 0), run_command("add"))

    def test_missing_list_hides_no_revoked_intermediate(self):
        """The subordinate has no list in the first chain that the second server presents."""
        self.create_subordinate_chain()
        deep, alternating = self.start_server(self.directory / "deep"), self.start_server(self.directory / "deep")
        chained_context = self.start_server(self.directory / "chained").socket.context
        contexts = itertools.cycle([alternating.socket.context, chained_context])
        alternating.socket.context.sni_callback = lambda connection, *_: setattr(connection, "context", next(contexts))
        for language, (server, issuer) in itertools.product(LANGUAGES, [(deep, "subordinate"), (alternating, "intermediate")]):
            self.write_authority_file({"root": ["intermediate"], issuer: []})
            with self.subTest(language, issuer=issuer), start_driver(language, [server.url], str(self.directory)) as run_command:
                self.assertEqual("connection_failed not-applied", run_command("add")[0])
                self.assertEqual((0, 0, []), (server.request_count, server.probe_count, server.tokens))


if __name__ == "__main__":
    unittest.main()
