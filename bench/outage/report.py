#!/usr/bin/env python3
"""Summarize a run of run.sh by phase and in 10 s windows.

Usage: report.py DIRECTORY [PHASE=START ...]

DIRECTORY contains the OUTPUT_DIRECTORY of every machine. START is a Unix time, or seconds from the start of the load.
A one-second percentile is the median of the clients' values, and that of an interval is the median of its seconds.
CPU time, TCP segments and disk bytes are means of the nodes of a site, printed as east/west.
"""

import json
import os
import sys
from collections import Counter, defaultdict
from datetime import datetime
from itertools import pairwise
from pathlib import Path
from statistics import mean, median

WINDOW_SECONDS = 10
TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")
COUNTER_NAMES = ("time", "node_ticks", "resident_pages", "machine_ticks", "stolen_ticks", "segments", "written_kib")
SITES = ("east", "west")


def read_client_seconds(reports, start_time):
    """Return the clients' timeline entries by second of the run."""
    seconds = defaultdict(list)
    for report in reports:
        for entry in report["timeline"][:-1]:
            seconds[round(get_start_time(report) - start_time + entry["end_seconds"]) - 1].append(entry)
    return seconds


def get_start_time(report):
    return datetime.fromisoformat(report["started_at"]).timestamp()


def read_node_rates(directory, start_time):
    """Return (site, second, increase per second of each counter) for all consecutive samples of one process."""
    rates = []
    for path in directory.rglob("*.counters"):
        samples = [dict(zip(COUNTER_NAMES, map(float, line.split()))) for line in path.read_text().splitlines()]
        for before, after in pairwise(samples):
            if after["node_ticks"] >= before["node_ticks"]:
                rate = {name: (after[name] - before[name]) / (after["time"] - before["time"]) for name in COUNTER_NAMES}
                rates.append((path.name.split("-")[0], before["time"] - start_time, rate))
    return rates


def format_interval(start, end, client_seconds, node_rates, node_count):
    seconds = [client_seconds[second] for second in range(start, end) if client_seconds[second]]
    entries = [entry for second in seconds for entry in second]
    p50, p99 = ([median(entry[field] for entry in second) for second in seconds] for field in ("write_p50_ms", "write_p99_ms"))
    write_rate = sum(entry["write_count"] for entry in entries) / len(seconds)
    rates = [[rate for site, second, rate in node_rates if site == name and start <= second < end] for name in SITES]

    def get_means(name, divisor):
        return [mean([rate[name] for rate in site_rates] or [0]) / divisor for site_rates in rates]

    def format_means(name, divisor, digits):
        return "/".join(f"{value:.{digits}f}" for value in get_means(name, divisor))

    cpu_us = mean(get_means("node_ticks", TICKS_PER_SECOND)) * node_count * 1e6 / max(write_rate, 1)
    return (
        f"{start:4}-{end:<4} {write_rate:6.0f}/s p50 {median(p50):5.1f} p99 {median(p99):6.1f} worst {max(p99):6.0f}"
        f" max {max(entry['write_max_ms'] for entry in entries):5.0f} errors {sum(entry['error_count'] for entry in entries)}"
        f" cpu {cpu_us:.0f} us, cores node {format_means('node_ticks', TICKS_PER_SECOND, 2)}"
        f" machine {format_means('machine_ticks', TICKS_PER_SECOND, 2)} stolen {format_means('stolen_ticks', TICKS_PER_SECOND, 2)}"
        f" segments {format_means('segments', 1, 0)} MiB/s {format_means('written_kib', 1024, 0)}"
    )


def print_mode_changes(directory, start_time):
    state_id = 0
    for path in directory.rglob("status.jsonl"):
        for status in map(json.loads, path.read_text().splitlines()):
            if (status["state_id"] or 0) > state_id:
                state_id = status["state_id"]
                print(f"state {state_id} {status['mode']} at {status['time'] - start_time:.0f} s")


def main():
    if len(sys.argv) < 2:
        sys.exit(__doc__)
    directory = Path(sys.argv[1])
    reports = [json.loads(path.read_text()) for path in directory.rglob("load.json")]
    start_time = min(map(get_start_time, reports))
    client_seconds = read_client_seconds(reports, start_time)
    samples = (client_seconds, read_node_rates(directory, start_time), len(list(directory.rglob("*.counters"))))
    duration = max(client_seconds)

    print(f"start {start_time:.1f}, {len(reports)} clients, longest stall {max(report['max_stall_ms'] for report in reports):.0f} ms")
    for field in ("write_count", "wrong_answer_count", "missing_write_count"):
        print(field, sum(report[field] for report in reports))
    error_counts, state_write_counts = Counter(), Counter()
    for report in reports:
        error_counts.update({code: error["count"] for code, error in report["errors"].items()})
        state_write_counts.update(report["writes_by_state_id"])
    print("errors", dict(error_counts))
    print("writes_by_state_id", dict(state_write_counts))
    print_mode_changes(directory, start_time)

    phases = []
    for argument in sys.argv[2:]:
        name, start = argument.split("=")
        phases.append((name, round(float(start) - (start_time if float(start) > start_time else 0))))
    for (name, start), (_, end) in pairwise([*phases, ("", duration)]):
        print(f"{name:10}", format_interval(start, end, *samples))
    for start in range(0, duration, WINDOW_SECONDS):
        print(format_interval(start, min(start + WINDOW_SECONDS, duration), *samples))


if __name__ == "__main__":
    main()
