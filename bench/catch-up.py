#!/usr/bin/env python3
"""Measure the write p99 in sync, async and catch-up on six storage nodes with one core each.

The nodes get the first six cores of the caller's affinity. The load generator, the link emulator and the controllers share
the others, of which there must be two. The p99 of a period is the median of its one-second values. The share of writes in
sync counts the seconds whose acknowledgments all have a sync state ID.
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
from contextlib import contextmanager, suppress
from dataclasses import dataclass, field
from statistics import median

NODE_COUNT = 6
WARMUP_SECONDS = 5
# The phase "switch" has the stall of the cut and the arrival of the third voters.
SWITCH_SECONDS = 15
# The phase "settle" follows the return to sync, and has the removal of the third voters.
SETTLE_SECONDS = 5
WINDOW_SECONDS = 10
MODE_COUNT = 3
SYNC_MODE = 1
PHASE_FORMAT = (
    "{seconds:.1f} s: p50 {p50_ms:.1f} ms, p99 {p99_ms:.1f} ms, ratio {ratio:.2f}, worst 10 s {worst_ratio:.2f}, errors {error_count},"
    " cores {east_cores:.2f} and {west_cores:.2f}, {sync_share:.0%} of the writes in sync"
)
PROGRESS_PATTERN = re.compile(r"writes +(\d+) .*errors +(\d+) +write p50 +([\d.]+) ms +p99 +([\d.]+) ms.*state IDs \[([\d ]*)\]")


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--twinkv", default="bin/twinkv")
    parser.add_argument("--generator", help="the binary that generates the load (default: --twinkv)")
    parser.add_argument("--rate", type=int, default=30000, help="operations per second; 0 prints the peak in sync instead")
    parser.add_argument("--shards", type=int, default=2000)
    parser.add_argument("--sync-seconds", type=int, default=20)
    parser.add_argument("--cut-seconds", type=int, default=60)
    parser.add_argument("--restart", action="store_true", help="kill and restart the secondary site instead of cutting the link")
    parser.add_argument("--timeout-seconds", type=int, default=120, help="the longest catch-up")
    parser.add_argument("--hook", help="a shell command that starts with each phase, with PHASE and CLUSTER_DIRECTORY")
    parser.add_argument("--json", action="store_true", help="print the report as JSON")
    return parser.parse_args()


@dataclass
class Phase:
    name: str
    started_at: float
    cpu_seconds_by_site: dict[str, float]
    error_count: int = 0
    write_count: int = 0
    sync_write_count: int = 0
    p50s: list = field(default_factory=list)
    p99s: list = field(default_factory=list)

    def compute_worst_p99(self):
        starts = range(max(len(self.p99s) - WINDOW_SECONDS, 0) + 1)
        return max(median(self.p99s[start : start + WINDOW_SECONDS]) for start in starts)


class Cluster:
    def __init__(self, arguments: argparse.Namespace, directory: str, cores: list[int]):
        self.arguments, self.directory, self.cores, self.nodes = arguments, directory, cores, []
        self.cpu_seconds_by_pid: dict[int, tuple[str, float]] = {}

    def run_dev(self, *words):
        command = [self.arguments.twinkv, "dev", *words, "--dir", self.directory]
        result = subprocess.run(command, capture_output=True, text=True, check=False)
        if result.returncode != 0:
            sys.exit(f"command={command} failed: {result.stderr}")
        return result.stdout

    def start_processes(self) -> None:
        flags = f"--nodes {NODE_COUNT} --shards {self.arguments.shards} --gomaxprocs 4 --apply-workers 1 --recover-after 3s --detach"
        self.run_dev("up", *flags.split())
        self.pin_processes()

    def pin_processes(self) -> None:
        os.sched_setaffinity(0, self.cores[NODE_COUNT:])
        processes = json.loads(self.run_dev("list", "--output", "json"))
        self.nodes = [process for process in processes if process["role"] == "storage"]
        for process in processes:
            own_cores = [self.cores[self.nodes.index(process)]] if process in self.nodes else self.cores[NODE_COUNT:]
            cpu_list = ",".join(map(str, own_cores))
            subprocess.run(["taskset", "--all-tasks", "--pid", "--cpu-list", cpu_list, str(process["pid"])], stdout=subprocess.DEVNULL)

    def start_outage(self) -> None:
        self.run_dev(*(["kill", "west"] if self.arguments.restart else ["link", "cut"]))

    def end_outage(self) -> None:
        if not self.arguments.restart:
            self.run_dev("link", "heal")
            return
        # The new processes inherit this thread's affinity, and replay their logs before they can be pinned singly.
        os.sched_setaffinity(0, [core for node, core in zip(self.nodes, self.cores) if node["site"] == "west"])
        self.run_dev("start", "west")
        self.pin_processes()

    def read_cpu_seconds(self) -> dict[str, float]:
        """Return the mean CPU time of each site's nodes, including their earlier processes."""
        for node in self.nodes:
            with suppress(FileNotFoundError), open(f"/proc/{node['pid']}/stat") as file:
                tick_count = sum(map(int, file.read().split()[13:15]))
                self.cpu_seconds_by_pid[node["pid"]] = node["site"], tick_count / os.sysconf("SC_CLK_TCK")
        seconds_by_site = {"east": 0.0, "west": 0.0}
        for site, seconds in self.cpu_seconds_by_pid.values():
            seconds_by_site[site] += seconds / (NODE_COUNT / 2)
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
        cluster = Cluster(arguments, f"{directory}/cluster", cores)
        try:
            cluster.start_processes()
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
        phase.write_count += int(match[1])
        if all(int(state_id) % MODE_COUNT == SYNC_MODE for state_id in match[5].split()):
            phase.sync_write_count += int(match[1])
        phase.error_count += int(match[2])
        phase.p50s.append(float(match[3]))
        phase.p99s.append(float(match[4]))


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
        cluster.start_outage()
        start_phase("switch", SWITCH_SECONDS)
        start_phase("async", arguments.cut_seconds - SWITCH_SECONDS)
        cluster.end_outage()
        start_phase("catch-up", 1)
        deadline = time.monotonic() + arguments.timeout_seconds
        while not (is_in_sync := cluster.is_in_sync()) and time.monotonic() < deadline:
            time.sleep(1)
        start_phase("settle", SETTLE_SECONDS if is_in_sync else 2)
        start_phase("end")
    finally:
        generator.kill()
    return {"phases": summarize_phases(phases[1:]), "is_in_sync": is_in_sync, "sync_share": compute_sync_share(phases[1:])}


def compute_sync_share(phases: list[Phase]) -> float:
    return sum(phase.sync_write_count for phase in phases) / max(sum(phase.write_count for phase in phases), 1)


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
            "sync_share": compute_sync_share([phase]),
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
    print(f"writes acknowledged in sync: {report['sync_share']:.1%}")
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
