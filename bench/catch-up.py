#!/usr/bin/env python3
"""Measure the write p99 in sync, async and catch-up on six storage nodes with one core each.

The nodes get the first six cores of the caller's affinity. The load generator, the link emulator and the controllers share
the others, of which there must be two. The p99 of a period is the median of its one-second values.
"""

import argparse
import json
import os
import re
import subprocess
import sys
import tempfile
import threading
import time
from contextlib import contextmanager
from dataclasses import dataclass, field
from statistics import median

NODE_COUNT = 6
WARMUP_SECONDS = 5
# The phase "switch" has the stall of the cut and the arrival of the third voters.
SWITCH_SECONDS = 15
WINDOW_SECONDS = 10
PHASE_FORMAT = (
    "{seconds:.1f} s: p50 {p50_ms:.1f} ms, p99 {p99_ms:.1f} ms, ratio {ratio:.2f}, worst 10 s {worst_ratio:.2f}, errors {error_count},"
    " cores {east_cores:.2f} and {west_cores:.2f}"
)
PROGRESS_PATTERN = re.compile(r"errors +(\d+) +write p50 +([\d.]+) ms +p99 +([\d.]+) ms")


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--twinkv", default="bin/twinkv")
    parser.add_argument("--generator", help="the binary that generates the load (default: --twinkv)")
    parser.add_argument("--rate", type=int, default=30000, help="operations per second; 0 prints the peak in sync instead")
    parser.add_argument("--shards", type=int, default=2000)
    parser.add_argument("--sync-seconds", type=int, default=20)
    parser.add_argument("--cut-seconds", type=int, default=60)
    parser.add_argument("--timeout-seconds", type=int, default=120, help="the longest catch-up")
    parser.add_argument("--hook", help="a shell command that starts with each phase, with PHASE and CLUSTER_DIRECTORY")
    parser.add_argument("--json", action="store_true", help="print the report as JSON")
    return parser.parse_args()


@dataclass
class Phase:
    name: str
    started_at: float
    cpu_seconds_by_site: dict
    error_count: int = 0
    p50s: list = field(default_factory=list)
    p99s: list = field(default_factory=list)

    def compute_worst_p99(self):
        starts = range(max(len(self.p99s) - WINDOW_SECONDS, 0) + 1)
        return max(median(self.p99s[start : start + WINDOW_SECONDS]) for start in starts)


class Cluster:
    def __init__(self, arguments, directory):
        self.arguments, self.directory, self.nodes = arguments, directory, []

    def run_dev(self, *words):
        command = [self.arguments.twinkv, "dev", *words, "--dir", self.directory]
        result = subprocess.run(command, capture_output=True, text=True, check=False)
        if result.returncode != 0:
            sys.exit(f"command={command} failed: {result.stderr}")
        return result.stdout

    def start_processes(self, cores):
        flags = f"--nodes {NODE_COUNT} --shards {self.arguments.shards} --gomaxprocs 4 --apply-workers 1 --recover-after 3s --detach"
        self.run_dev("up", *flags.split())
        processes = json.loads(self.run_dev("list", "--output", "json"))
        self.nodes = [process for process in processes if process["role"] == "storage"]
        for process in processes:
            own_cores = [cores[self.nodes.index(process)]] if process in self.nodes else cores[NODE_COUNT:]
            cpu_list = ",".join(map(str, own_cores))
            subprocess.run(["taskset", "--all-tasks", "--pid", "--cpu-list", cpu_list, str(process["pid"])], stdout=subprocess.DEVNULL)
        os.sched_setaffinity(0, cores[NODE_COUNT:])

    def read_cpu_seconds(self):
        """Return the mean CPU time of each site's nodes."""
        seconds_by_site = {"east": 0, "west": 0}
        for node in self.nodes:
            with open(f"/proc/{node['pid']}/stat") as file:
                tick_count = sum(map(int, file.read().split()[13:15]))
            seconds_by_site[node["site"]] += tick_count / os.sysconf("SC_CLK_TCK") / (NODE_COUNT / 2)
        return seconds_by_site

    def make_client_command(self, binary, *words):
        return [binary, *words, "--config", f"{self.directory}/client.toml"]

    def is_in_sync(self):
        command = self.make_client_command(self.arguments.twinkv, "status", "--output", "json")
        output = subprocess.run(command, capture_output=True, text=True, check=False).stdout
        return json.loads(output or "{}").get("mode") == "sync"

    def start_generator(self, *words, **options):
        flags = f"bench --workload payment-lifecycle --verify values --connections 200 --rate {self.arguments.rate}"
        command = self.make_client_command(self.arguments.generator or self.arguments.twinkv, *flags.split(), *words)
        return subprocess.Popen(command, env={**os.environ, "GOGC": "400"}, text=True, **options)


@contextmanager
def open_cluster(arguments):
    cores = sorted(os.sched_getaffinity(0))
    if len(cores) < NODE_COUNT + 2:
        sys.exit(f"the affinity has {len(cores)} cores, expected at least {NODE_COUNT + 2}")
    with tempfile.TemporaryDirectory() as directory:
        cluster = Cluster(arguments, f"{directory}/cluster")
        try:
            cluster.start_processes(cores)
            yield cluster
        finally:
            cluster.run_dev("kill", "all")
            cluster.run_dev("down")


def measure_peak(cluster):
    flags = "--concurrency 2048 --duration 15s --warmup 5s --quiet --output json"
    report = json.loads(cluster.start_generator(*flags.split(), stdout=subprocess.PIPE).communicate()[0])
    return {"peak_rate": round(report["writes_per_second"] + report["reads_per_second"])}


def record_progress(lines, phases):
    for match in filter(None, map(PROGRESS_PATTERN.search, lines)):
        phase = phases[-1]
        phase.error_count += int(match[1])
        phase.p50s.append(float(match[2]))
        phase.p99s.append(float(match[3]))


def run_outage(cluster):
    arguments, phases = cluster.arguments, []

    def start_phase(name, duration=0):
        phases.append(Phase(name, time.monotonic(), cluster.read_cpu_seconds()))
        if arguments.hook:
            subprocess.Popen(arguments.hook, shell=True, env={**os.environ, "PHASE": name, "CLUSTER_DIRECTORY": cluster.directory})
        time.sleep(duration)

    start_phase("warm-up")
    generator = cluster.start_generator("--duration", "0", stdout=subprocess.DEVNULL, stderr=subprocess.PIPE)
    try:
        threading.Thread(target=record_progress, args=(generator.stderr, phases), daemon=True).start()
        time.sleep(WARMUP_SECONDS)
        start_phase("sync", arguments.sync_seconds)
        cluster.run_dev("link", "cut")
        start_phase("switch", SWITCH_SECONDS)
        start_phase("async", arguments.cut_seconds - SWITCH_SECONDS)
        cluster.run_dev("link", "heal")
        start_phase("catch-up", 1)
        deadline = time.monotonic() + arguments.timeout_seconds
        while not (is_in_sync := cluster.is_in_sync()) and time.monotonic() < deadline:
            time.sleep(1)
        start_phase("end", 1)
    finally:
        generator.kill()
    return {"phases": summarize_phases(phases[1:]), "is_in_sync": is_in_sync}


def summarize_phases(phases):
    summaries, sync_p99 = {}, median(phases[0].p99s)
    for phase, next_phase in zip(phases, phases[1:]):
        seconds = next_phase.started_at - phase.started_at
        summaries[phase.name] = {
            "seconds": seconds,
            "p50_ms": median(phase.p50s),
            "p99_ms": median(phase.p99s),
            "ratio": median(phase.p99s) / sync_p99,
            "worst_ratio": phase.compute_worst_p99() / sync_p99,
            "error_count": phase.error_count,
            **{f"{site}_cores": (next_phase.cpu_seconds_by_site[site] - start) / seconds for site, start in phase.cpu_seconds_by_site.items()},
            "p99_ms_by_second": phase.p99s,
        }
    return summaries


def print_report(report):
    if "peak_rate" in report:
        print(f"peak: {report['peak_rate']} operations/s")
        return
    for name, summary in report["phases"].items():
        print(name, PHASE_FORMAT.format(**summary))
    print("p99 of each second of the catch-up:", *(f"{p99:.0f}" for p99 in report["phases"]["catch-up"]["p99_ms_by_second"]))
    if not report["is_in_sync"]:
        print("the cluster has not returned to sync")


def main():
    arguments = parse_arguments()
    with open_cluster(arguments) as cluster:
        report = run_outage(cluster) if arguments.rate > 0 else measure_peak(cluster)
    if arguments.json:
        print(json.dumps(report))
    else:
        print_report(report)


if __name__ == "__main__":
    main()
