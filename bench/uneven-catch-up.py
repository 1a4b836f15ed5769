#!/usr/bin/env python3
"""Measure the time from the end of a link cut to sync, on six storage nodes whose host withholds processor time.

The nodes share the first six cores of the caller's affinity, and the other processes get the rest. The default link gives
each source the 29 MB/s that it has in a cluster of 60 nodes on 10 Gbit/s. The jitter begins with the cut.
"""

import argparse
import json
import os
import random
import re
import signal
import subprocess
import sys
import tempfile
import threading
import time
import urllib.request
from collections import Counter
from collections.abc import Iterable, Iterator
from contextlib import ExitStack, contextmanager
from statistics import median

NODE_COUNT = 6
WARMUP_SECONDS = 3
MEAN_RUN_SECONDS = 0.05
PROGRESS_PATTERN = re.compile(r"errors +(\d+) +write p50 +[\d.]+ ms +p99 +([\d.]+) ms")
WAIT_PATTERN = re.compile(r'^twinkv_catch_up_wait_seconds_total\{reason="(\w+)"\} (\S+)', re.MULTILINE)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--twinkv", default="bin/twinkv")
    parser.add_argument("--rate", type=int, default=6000, help="operations per second")
    parser.add_argument("--shards", type=int, default=2000)
    parser.add_argument("--link-mbit", type=int, default=1000)
    parser.add_argument("--sync-seconds", type=int, default=10)
    parser.add_argument("--cut-seconds", type=int, default=60)
    parser.add_argument("--timeout-seconds", type=int, default=120, help="the longest catch-up")
    parser.add_argument("--pause-ms", type=float, default=15, help="the mean pause of each node, after a mean run of 50 ms")
    parser.add_argument("--slow-source", action="store_true", help="from the heal on, one primary node shares one core with a busy loop")
    return parser.parse_args()


def set_affinity(pid: int, cores: list[int]) -> None:
    cpu_list = ",".join(map(str, cores))
    subprocess.run(["taskset", "--all-tasks", "--pid", "--cpu-list", cpu_list, str(pid)], stdout=subprocess.DEVNULL, check=False)


def read_cpu_seconds(pid: int) -> float:
    with open(f"/proc/{pid}/stat") as file:
        return sum(map(int, file.read().split()[13:15])) / os.sysconf("SC_CLK_TCK")


def read_wait_seconds(node: dict) -> Counter[str]:
    with urllib.request.urlopen(f"http://{node['http_address']}/metrics") as response:
        return Counter({reason: float(seconds) for reason, seconds in WAIT_PATTERN.findall(response.read().decode())})


@contextmanager
def run_jitter(pid: int, mean_pause_seconds: float) -> Iterator[None]:
    stop_event = threading.Event()

    def run_cycles() -> None:
        while mean_pause_seconds > 0 and not stop_event.wait(random.uniform(0, 2 * MEAN_RUN_SECONDS)):
            os.kill(pid, signal.SIGSTOP)
            time.sleep(random.uniform(0, 2 * mean_pause_seconds))
            os.kill(pid, signal.SIGCONT)

    thread = threading.Thread(target=run_cycles)
    thread.start()
    try:
        yield
    finally:
        stop_event.set()
        thread.join()


class Benchmark:
    def __init__(self, arguments: argparse.Namespace, stack: ExitStack) -> None:
        self.arguments, self.stack = arguments, stack
        self.directory = stack.enter_context(tempfile.TemporaryDirectory()) + "/cluster"
        self.cores = sorted(os.sched_getaffinity(0))
        self.nodes: list[dict] = []
        self.p99s: list[float] = []
        self.error_count = 0

    def run_dev(self, *words: str) -> str:
        command = [self.arguments.twinkv, "dev", *words, "--dir", self.directory]
        result = subprocess.run(command, capture_output=True, text=True, check=False)
        if result.returncode != 0:
            sys.exit(f"command={command} failed: {result.stderr}")
        return result.stdout

    def make_client_command(self, words: str) -> list[str]:
        return [self.arguments.twinkv, *words.split(), "--config", f"{self.directory}/client.toml"]

    def start_process(self, command: list[str], **options: object) -> subprocess.Popen:
        process = subprocess.Popen(command, stdout=subprocess.DEVNULL, text=True, **options)
        self.stack.callback(process.kill)
        return process

    def start_cluster(self) -> None:
        if len(self.cores) < NODE_COUNT + 2:
            sys.exit(f"the affinity has {len(self.cores)} cores, expected at least {NODE_COUNT + 2}")
        os.sched_setaffinity(0, self.cores[NODE_COUNT:])
        flags = f"--nodes {NODE_COUNT} --shards {self.arguments.shards} --link-mbit {self.arguments.link_mbit} --gomaxprocs 4 --detach"
        self.run_dev("up", *flags.split())
        self.stack.callback(self.run_dev, "down")
        self.stack.callback(self.run_dev, "kill", "all")
        self.nodes = [process for process in json.loads(self.run_dev("list", "--output", "json")) if process["role"] == "storage"]
        for node in self.nodes:
            set_affinity(node["pid"], self.cores[:NODE_COUNT])

    def start_generator(self) -> None:
        flags = f"bench --workload payment-lifecycle --verify values --connections 200 --rate {self.arguments.rate} --duration 0"
        generator = self.start_process(self.make_client_command(flags), stderr=subprocess.PIPE, env={**os.environ, "GOGC": "400"})
        threading.Thread(target=self.record_progress, args=(generator.stderr,), daemon=True).start()

    def record_progress(self, lines: Iterable[str]) -> None:
        for match in filter(None, map(PROGRESS_PATTERN.search, lines)):
            self.error_count += int(match[1])
            self.p99s.append(float(match[2]))

    def take_p99(self) -> float:
        """Return the median of the one-second values since the last call."""
        p99s, self.p99s = self.p99s, []
        return median(p99s or [0])

    def slow_down_source(self) -> None:
        set_affinity(self.start_process([sys.executable, "-c", "while True: pass"]).pid, self.cores[:1])
        set_affinity(self.nodes[0]["pid"], self.cores[:1])
        for node in self.nodes[1:]:
            set_affinity(node["pid"], self.cores[1:NODE_COUNT])

    def wait_for_sync(self) -> float:
        started_at = time.monotonic()
        print("seconds, mode, remaining MB, MB/s, budget MB/s, pulling replicas, estimated seconds, age of the secondary snapshot")
        while (seconds := time.monotonic() - started_at) < self.arguments.timeout_seconds:
            output = subprocess.run(self.make_client_command("status --output json"), capture_output=True, check=False).stdout
            status = json.loads(output or "{}")
            if status.get("mode") == "sync":
                break
            catch_up = Counter(status.get("catch_up", {}))
            megabytes = (int(catch_up[key]) // 10**6 for key in ("remaining_bytes", "bytes_per_second", "budget_bytes_per_second"))
            age_seconds = int(status.get("secondary_snapshot_age_ms") or 0) // 1000
            print(f"{seconds:.0f}", status.get("mode"), *megabytes, catch_up["replica_count"], round(catch_up["estimated_seconds"]), age_seconds)
            time.sleep(1 - (time.monotonic() - started_at) % 1)
        return seconds

    def run_outage(self) -> None:
        time.sleep(WARMUP_SECONDS)
        self.take_p99()
        time.sleep(self.arguments.sync_seconds)
        sync_p99 = self.take_p99()
        self.run_dev("link", "cut")
        for node in self.nodes:
            self.stack.enter_context(run_jitter(node["pid"], self.arguments.pause_ms / 1000))
        time.sleep(self.arguments.cut_seconds)
        async_p99, self.error_count = self.take_p99(), 0
        if self.arguments.slow_source:
            self.slow_down_source()
        cpu_seconds = [read_cpu_seconds(node["pid"]) for node in self.nodes]
        self.run_dev("link", "heal")
        seconds = self.wait_for_sync()
        for node, start in zip(self.nodes, cpu_seconds):
            waits = {reason: round(duration, 1) for reason, duration in (+read_wait_seconds(node)).items()}
            print(f"{node['name']}: {(read_cpu_seconds(node['pid']) - start) / seconds:.2f} cores, seconds of waiting {waits}")
        print(f"heal to sync {seconds:.0f} s, errors {self.error_count},", end=" ")
        print(f"p99 in sync {sync_p99:.1f} ms, in async {async_p99:.1f} ms, in catch-up {self.take_p99():.1f} ms")


def main() -> None:
    with ExitStack() as stack:
        benchmark = Benchmark(parse_arguments(), stack)
        benchmark.start_cluster()
        benchmark.start_generator()
        benchmark.run_outage()


if __name__ == "__main__":
    main()
