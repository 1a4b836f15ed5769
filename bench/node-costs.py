#!/usr/bin/env python3
"""Count what a storage node spends each second: CPU time, context switches, log syncs and TCP segments by kind.

Every node has its share of the reference run. The phases are sync, async with third voters, async with one primary node
dead, and async after its restart. Each prints the client's latencies, and the mean of each site's nodes.
"""

import argparse
import json
import re
import subprocess
import tempfile
import time
import urllib.request
from collections import Counter
from pathlib import Path
from statistics import median

PHASES = ("sync", "async", "dead", "restarted")
# A connection between servers with fewer bytes a second is a control lane: heartbeats and reports.
MAX_CONTROL_RATE = 10_000
SOCKET_PATTERN = re.compile(r"(\S+) +(\S+) +users:\(\(\"[^\"]*\",pid=(\d+).*\n(.*)")


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--twinkv", default="bin/twinkv")
    parser.add_argument("--generator", help="the binary that generates the load (default: --twinkv)")
    parser.add_argument("--nodes", type=int, default=12)
    parser.add_argument("--workload", default="payment-lifecycle")
    parser.add_argument("--seconds", type=int, default=8, help="duration of each phase")
    parser.add_argument("--last-phase", choices=PHASES, default=PHASES[-1])
    parser.add_argument("--gomaxprocs", default="4")
    parser.add_argument("--hook", help="a shell command that runs during each phase, with PHASE, EAST_PID and WEST_PID")
    return parser.parse_args()


def read_sockets():
    """Return the time, and the owner's process ID and the counters of each connection, by its local and remote address."""
    listing = subprocess.check_output(["ss", "-tinpH", "state", "established"], text=True)
    return time.monotonic(), {
        (local, remote): (int(pid), Counter({name: int(value) for name, value in re.findall(r"(\w+):(\d+)\b", details)}))
        for local, remote, pid, details in SOCKET_PATTERN.findall(listing)
    }


def read_node_counters(node):
    counters = Counter()
    for path in Path(f"/proc/{node['pid']}/task").glob("*/schedstat"):
        cpu_nanoseconds, _, switch_count = map(int, path.read_text().split())
        counters.update(cpu_ms=cpu_nanoseconds / 1e6, switches=switch_count)
    with urllib.request.urlopen(f"http://{node['http_address']}/metrics") as response:
        counters["syncs"] = float(re.search(r"^\w*log_syncs_total\S* (\S+)", response.read().decode(), re.MULTILINE)[1])
    return counters


def count_segments(before, after, duration, generator_pid):
    """Return the segments that each process sent in a second, by kind."""
    rates = {}
    for (local, remote), (pid, counters) in after.items():
        increase = counters - before.get((local, remote), (pid, counters))[1]
        kind = "raft" if increase["bytes_sent"] + increase["bytes_received"] > MAX_CONTROL_RATE * duration else "control"
        if after.get((remote, local), [0])[0] == generator_pid:
            kind = "client"
        data_count = increase["data_segs_out"]
        rates.setdefault(pid, Counter()).update(
            {kind: data_count / duration, f"{kind}_acks": (increase["segs_out"] - data_count) / duration}
        )
    return rates


def measure_nodes(nodes, seconds, generator_pid):
    """Return the rates of each node, by process ID."""
    first_time, sockets_before = read_sockets()
    counters_before = [(time.monotonic(), read_node_counters(node)) for node in nodes]
    time.sleep(seconds)
    counters_after = [(time.monotonic(), read_node_counters(node)) for node in nodes]
    last_time, sockets_after = read_sockets()
    rates = count_segments(sockets_before, sockets_after, last_time - first_time, generator_pid)
    for node, (start_time, before), (end_time, after) in zip(nodes, counters_before, counters_after):
        rates[node["pid"]].update({name: value / (end_time - start_time) for name, value in (after - before).items()})
    return rates


def print_site(site, node_rates):
    def format_mean(name):
        return f"{sum(rates[name] for rates in node_rates) / len(node_rates):.0f}"

    costs = [f"{name} {format_mean(name)} (max {max(rates[name] for rates in node_rates):.0f})" for name in ("cpu_ms", "switches", "syncs")]
    segments = [f"{kind} {format_mean(kind)}+{format_mean(f'{kind}_acks')}" for kind in ("client", "raft", "control")]
    print(f"  {site} {', '.join(costs)}; data+ACK {', '.join(segments)}", flush=True)


def read_seconds(timeline):
    """Return the fields of the generator's new progress lines."""
    return [fields for fields in map(str.split, timeline.readlines()) if fields[1:2] == ["s"] and len(fields) > 16]


def run_phases(arguments, run_dev, generator_pid, timeline):
    # The command that starts each phase, and the seconds until the roles have settled.
    transitions = ((("list",), 4), (("link", "cut"), 12), (("kill", "east-2"), 9), (("start", "east-2"), 12))
    for phase, (command, settling_seconds) in zip(PHASES[: PHASES.index(arguments.last_phase) + 1], transitions):
        run_dev(*command)
        time.sleep(settling_seconds)
        transition_seconds = read_seconds(timeline)
        nodes = [node for node in json.loads(run_dev("list", "-o", "json")) if (node["role"], node["state"]) == ("storage", "running")]
        pids = {site: [node["pid"] for node in nodes if node["site"] == site] for site in ("east", "west")}
        variables = f"PHASE={phase} EAST_PID={pids['east'][-1]} WEST_PID={pids['west'][-1]}"
        with subprocess.Popen(f"{variables}; {arguments.hook or 'true'}", shell=True):
            rates = measure_nodes(nodes, arguments.seconds, generator_pid)
        seconds = read_seconds(timeline)
        p50, p99 = (median(float(fields[index]) for fields in seconds) for index in (10, 13))
        longest_write = max(float(fields[16]) for fields in transition_seconds + seconds)
        error_count = sum(int(fields[7]) for fields in transition_seconds + seconds)
        print(f"{phase}: p50 {p50:.1f} ms, p99 {p99:.1f}, longest {longest_write:.0f}, errors {error_count}")
        for site in ("east", "west") if phase == "sync" else ("east",):
            print_site(site, [rates[pid] for pid in pids[site]])


def main():
    arguments = parse_arguments()
    node_count = arguments.nodes
    with tempfile.TemporaryDirectory() as directory, open(f"{directory}/timeline", "w") as output, open(output.name) as timeline:

        def run_dev(*command):
            return subprocess.check_output([arguments.twinkv, "dev", *command, "--dir", f"{directory}/cluster"])

        run_dev("up", "--detach", f"--nodes={node_count}", f"--shards={20000 * node_count // 60}", f"--gomaxprocs={arguments.gomaxprocs}")
        generator = subprocess.Popen(
            [arguments.generator or arguments.twinkv, "bench", f"--config={directory}/cluster/client.toml", "--duration=0"]
            + [f"--workload={arguments.workload}", f"--rate={1000 * node_count}", f"--connections={2000 * node_count // 60}"],
            stdout=subprocess.DEVNULL,
            stderr=output,
        )
        try:
            run_phases(arguments, run_dev, generator.pid, timeline)
        finally:
            generator.kill()
            run_dev("down")


if __name__ == "__main__":
    main()
