#!/usr/bin/env bash
# Measures transactions across shards on 8 nodes, and prints one line for each measurement. Every run checks all balances.
#
#   bench/transfers.sh                   # all of them
#   bench/transfers.sh rate settlement   # some
#
# Environment: DURATION (20s), WARMUP (5s, a part of DURATION), RATE and CONCURRENCY (replace those of a measurement),
# BENCH_FLAGS (more flags for `twinkv bench`), and that of run.sh.
set -euo pipefail
export NODES=${NODES:-8} GENERATOR_GOGC=${GENERATOR_GOGC:-400}

run_load() {
	# shellcheck disable=SC2086
	"$(dirname "$0")/run.sh" --duration "${DURATION:-20s}" --warmup "${WARMUP:-5s}" --connections 16 --workload transfers "$@" ${BENCH_FLAGS:-}
}

run_peak() { run_load --rate 0 --concurrency "${CONCURRENCY:-$1}" "${@:2}"; }

measure_target() {
	case $1 in
	light-put) run_load --rate "${RATE:-500}" --workload unique-records --value-size 300 ;;
	light) run_load --rate "${RATE:-500}" ;;
	rate) run_load --rate "${RATE:-100000}" ;;
	skewed-peak) run_peak 8192 ;;
	uniform-peak) run_peak 8192 --hot-share 0 ;;
	# Like the peers, it has no link delay. At 120,000/s, these transfers in flight take 20 ms.
	peak) DEV_FLAGS="--rtt 0s ${DEV_FLAGS:-}" run_peak 2400 ;;
	three-shards-peak) run_peak 8192 --record-tag own ;;
	settlement) run_load --rate "${RATE:-30000}" --settled-accounts 2000 ;;
	dead-leader) KILLED_LEADER_TAG=bank-0 run_load --rate "${RATE:-30000}" ;;
	*) echo "unknown measurement: $1" >&2 && return 2 ;;
	esac
}

(($#)) || set -- light-put light rate skewed-peak uniform-peak peak three-shards-peak settlement dead-leader
for name; do
	echo "$name $(measure_target "$name")"
done
