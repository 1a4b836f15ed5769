"""Runs the Python, Java and Go clients through one table of faults, on a real cluster with TLS. It needs twinkv and godriver in PATH."""

import contextlib
import json
import subprocess
import tempfile
import time
import unittest
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

from drivers import PROGRAMS, load_context, start_driver
from twinkv_client import Client

CERTIFICATE_LIFETIME_SECONDS = 5


class Cluster:
    def __init__(self, directory: str) -> None:
        self.directory, self.certificate_directory = directory, f"{directory}/certs"

    def run_command(self, *arguments: str) -> str:
        return subprocess.check_output(["twinkv", *arguments, "--config", f"{self.directory}/cluster.toml"], text=True)

    def run_dev(self, *arguments: str) -> str:
        return subprocess.check_output(["twinkv", "dev", *arguments, "--dir", self.directory], text=True)

    def list_endpoints(self, language: str) -> list[str]:
        """Starts with the nodes of the secondary site, west."""
        nodes = sorted((node for node in json.loads(self.run_dev("list", "--output", "json")) if node["role"] == "storage"), key=lambda node: node["name"])
        return [node["grpc_address"] if language == "go" else "https://" + node["http_address"] for node in reversed(nodes)]

    def wait_for_sync(self) -> None:
        for _ in range(600):
            output = subprocess.run(["twinkv", "status", "--output", "json", "--config", f"{self.directory}/client.toml"], capture_output=True, check=False).stdout
            if (status := json.loads(output or "{}")).get("mode") == "sync" and status["serving_shard_count"] == status["shard_count"]:
                return
            time.sleep(0.2)
        raise TimeoutError(f"status={status}, expected mode=sync")

    def expire_certificate(self) -> None:
        self.run_command("cert", "rotate", "west-4", "--lifetime", f"{CERTIFICATE_LIFETIME_SECONDS}s")
        self.run_dev("kill", "west-4")
        self.run_dev("start", "west-4")
        time.sleep(CERTIFICATE_LIFETIME_SECONDS + 1)

    def replace_cluster(self) -> None:
        self.run_dev("wipe", "east", "west")
        self.run_dev("start", "all")
        self.wait_for_sync()


@dataclass(frozen=True)
class Fault:
    """steps have a verb, and the result of Python and Java. max_retry_count applies to each step, unless it is None."""

    name: str
    inject: Callable[[Cluster], object]
    undo: Callable[[Cluster], object] = lambda _: None
    steps: tuple[tuple[str, str], ...] = (("add", "ok applied"),) * 2
    go_results: tuple[str, ...] = ()
    max_retry_count: int | None = 3
    expected_sum: bytes = b"3"


FAULTS = [
    Fault("a request is too large", lambda _: None, steps=(("put-oversized", "limit_exceeded not-applied"),), max_retry_count=0, expected_sum=b"1"),
    Fault("the current node is killed", lambda cluster: cluster.run_dev("kill", "west-4"), lambda cluster: cluster.run_dev("start", "west-4")),
    Fault("the current node hangs", lambda cluster: cluster.run_dev("pause", "west-4"), lambda cluster: cluster.run_dev("resume", "west-4")),
    Fault("the certificate of the current node expires", Cluster.expire_certificate, lambda cluster: cluster.run_command("cert", "rotate", "west-4")),
    Fault("the link to the first four endpoints is cut", lambda cluster: cluster.run_dev("link", "cut"), lambda cluster: cluster.run_dev("link", "heal")),
    Fault("another cluster takes the addresses", Cluster.replace_cluster, steps=(("repeat", "cluster_changed outcome-unknown"), ("add", "ok applied")),
          go_results=("cluster_changed not-applied",) * 2, max_retry_count=None, expected_sum=b"1"),
]


class FaultTest(unittest.TestCase):
    def setUp(self) -> None:
        cluster = self.cluster = Cluster(self.enterContext(tempfile.TemporaryDirectory()) + "/cluster")
        cluster.run_dev("up", "--nodes", "8", "--shards", "16", "--controllers", "1", "--recover-after", "2s", "--tls", "--detach")
        self.addCleanup(cluster.run_dev, "down")
        cluster.run_command("cert", "issue", "ledger", "--role", "write")
        path = f"{cluster.certificate_directory}/ledger"
        subprocess.run(["openssl", "pkcs12", "-export", "-in", f"{path}.crt", "-inkey", f"{path}.key", "-passout", "pass:ledger", "-out", f"{path}.p12"], check=True)

    def check_client(self, fault: Fault, language: str, run_command: Callable[..., tuple[str, int]]) -> None:
        key, expected_results = f"{language}/{FAULTS.index(fault)}", language == "go" and fault.go_results or tuple(result for _, result in fault.steps)
        results, retry_counts = zip(*(run_command(verb, key) for verb, _ in fault.steps))
        self.assertEqual(expected_results, results)
        if fault.max_retry_count is not None:
            self.assertLessEqual(max(retry_counts), fault.max_retry_count)
        with Client(self.cluster.list_endpoints("python")[::-1], ssl_context=load_context(self.cluster.certificate_directory)) as client:
            item = client.get(key)
        self.assertEqual(None if expected_results == fault.go_results else fault.expected_sum, item and item.value)

    def test_faults(self) -> None:
        for fault in FAULTS:
            self.cluster.wait_for_sync()
            with contextlib.ExitStack() as cleanup, ThreadPoolExecutor() as threads:
                drivers = {
                    language: cleanup.enter_context(start_driver(language, self.cluster.list_endpoints(language), self.cluster.certificate_directory))
                    for language in PROGRAMS}
                for language, run_command in drivers.items():
                    self.assertEqual("ok applied", run_command("add", f"{language}/{FAULTS.index(fault)}")[0])
                fault.inject(self.cluster)
                cleanup.callback(fault.undo, self.cluster)
                for language, check in {language: threads.submit(self.check_client, fault, language, drivers[language]) for language in drivers}.items():
                    with self.subTest(fault.name, language=language):
                        check.result()


if __name__ == "__main__":
    unittest.main()
